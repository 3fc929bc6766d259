# The wipe keeps a read-only temporary copy of `identity.key`

**Found.** A model that tested the programs. After a kill during `passphrase --remove` and `chmod -R a-w`, the wipe reported the copy, but left it.

**Cause.** Temporary copies go through `erase_path` of `qpost-runtime`, which neither changes the mode nor removes a file that it cannot overwrite.

**Open.** No fix was tried, for lack of time. The wipe should pass them to its own `erase_file`, together with the keys.

**Tests.** Expected to fail: `wipe_removes_a_read_only_temporary_copy_of_the_identity`.
