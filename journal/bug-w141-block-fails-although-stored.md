# W141: a block failed although it was stored

**Found by** a model that tested the programs, and confirmed by another on processes. With a damaged `directory.bin`, the request to block a
contact got status 500, and the contact was blocked.

**Cause.** The contact in the response was read from the directory and the store after the commit. So was that of an approval.

**Fix.** Both read the directory first, and the changed fields within the transaction.

**Test.** `block_that_fails_on_a_damaged_directory_is_not_stored`.

**Cost.** Such a block must be repeated once the directory has been downloaded again.
