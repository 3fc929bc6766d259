# S648: an `identity.key` from before the upgrade turned the tags off

**Found.** A model that tested the fix of S643. It put the earlier encrypted file back, and the next start trusted a replaced `epoch.bin`.

**Cause.** Only the identity stated that tags are required.

**Fix.** The daemon also records that in the encrypted store, in table 185. The upgrade and a new passphrase open the store before they
trust any file. A new storage key was rejected, since a user who put the earlier file back would then lose all mail.

**Cost.** One opening of the store at the first start. If a command holds it for 2 s, the upgrade waits for the next start.

**Limit.** Whoever puts the earlier store back too, or removes it, also removes the record. The user then misses all later mail.

**Test.** `identity_file_from_before_the_upgrade_makes_no_replaced_file_trusted`.
