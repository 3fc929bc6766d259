# L50: an unmounted volume lost delivered mail

**Found by** a model, on real processes, and repeated by another with a control. The `dropbox/` volumes of 10 servers were unmounted for 6 s, or
mounted 6 s after the start. The sender saw `delivered` for a message from before, one from during and one from after that. The recipient read none.

**Cause.** A mount point without its volume is an empty directory that accepts writes. New rows went there, and the next mount concealed them. Old
rows read as corrupt while the probe succeeded, so the server forgot them, and then overwrote the volume's index.

**Fix.** `DirectoryDisk` checks each directory on a path before and after an operation, so this covers every file of a server and a client.

- A subdirectory that is a mount point gets the file `.mount-point`, and `.NAME.mount-point` beside it. If only the outer file is left, operations
  fail, and the server waits as after any disk failure. The error names the file whose removal gives up the volume.
- A dangling link, an absent root, and a root that is no longer a mount point fail likewise.
- A volume that was never seen can still be mounted over an open dropbox. An index is therefore never saved over another valid one: the tasks restart and read it.
- Corruption is confirmed with a new handle between two probes, because a handle from before an outage keeps failing.

A model that tested the fix found that `server status` did not name a volume that was absent at the start. It now checks the volumes itself
(`server_status_names_a_volume_that_is_not_mounted`).

**Rejected.** Refusing every empty directory would stop a server whose files were deleted, or whose disk was replaced.

**Tests.** `unmounted_volume_is_neither_read_as_empty_nor_written`, `dangling_link_and_absent_root_are_not_empty_directories`,
`volume_can_be_replaced_copied_or_abandoned` and `index_of_a_volume_that_is_mounted_over_an_open_dropbox_is_not_overwritten`. Mounting needs
privileges, so they replace the test for a mount point.

**Cost.** Up to 6 `stat` calls per directory and operation, and a read of the index per write. A volume that is gone for good needs its operator.

**Limit.** Rows that a server wrote before a volume's first mount are concealed by it, and count as lost on that server.
