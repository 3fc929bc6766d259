# S555: the wipe kept a read-only temporary copy of `identity.key`

**Found.** A model that tested the programs. After a kill during `passphrase --remove` and `chmod -R a-w`, the wipe reported the copy, but left it.

**Cause.** Temporary copies went through `erase_path` of `qpost-runtime`, which neither changes the mode nor removes a file that it cannot overwrite.

**Fix.** The wipe treats them like every other file, also beside the target of a linked identity. It overwrites the copies of key files
together with the keys, before it waits for any process.

**Cost.** None.

**Tests.** `wipe_removes_a_read_only_temporary_copy_of_the_identity`.
