# Volume identifiers

**Problem.** A model's review found that every mount point without a marker counted as a new disk. A container's bind mount is always
a mount point, even if the host has not mounted the volume behind it. That reopened [L50](bugs/l50-unmounted-volume.md): the server
writes to the host's empty directory, and the next mount conceals the rows. With real mounts in a private namespace, `server status`
reported nothing in that state.

| option | result |
|---|---|
| Require the inner marker | Each new disk, and each reboot with a tmpfs, needs the operator. The host's directory passes once it has a marker, which 0.3.0 gives it. |
| Compare device numbers | They change between boots. |
| A random identifier in both markers | It also notices a marked host directory, and two swapped disks. Each new disk needs the operator. |
| **The identifier, and accept the root of an unmarked file system** | Chosen. `/proc/self/mountinfo` shows that a host's empty mount point is a subdirectory. |

| real mounts | refused before | refused now |
|---|---|---|
| The volume, and the volume again after an outage | no | no |
| The host's empty mount point | no | yes |
| A new file system | no | no |
| The earlier volume, after that replacement | no | yes |

**Cost.** Two small reads for each operation that opens a file on a volume. A new disk that is bound by a subdirectory needs its operator.

**Quotas.** The same review found that `EDQUOT` kept a server from rewriting a sparse file at its start. Two more checks had the mistake:
the dropbox's probe, and the recovery, which took the file for one with bad sectors. All now call `is_disk_full`.

**Output files.** Two commands with one `--output` both succeeded, and the second replaced the first's tokens. A new output is now renamed
without replacing. File systems without that call or hard links get a test directly before the rename.
