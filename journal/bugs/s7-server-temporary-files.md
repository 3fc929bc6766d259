# S7: a crash left a server's keys and shares in temporary files

**Found by** a model, which killed a server at the fsync of a file of link keys. The temporary copy stayed for ever.

**Cause.** `erase_file` overwrote only the temporary copies of a name that was erased later, and listings hide such files.

**Fix.** `Disk::erase_temporary_files` overwrites and removes all of them. A server calls it at each start of its tasks.

**Test.** `temporary_files_of_a_crash_are_overwritten_and_other_files_stay`.

**Cost.** One listing of the directory per start.

The finder's script kills the server at every fsync under `link-keys/`, also after its return, and thus at the erasure itself. Its
replacement ends that fault before the return. It fails on 0.2.0, and passes now.
