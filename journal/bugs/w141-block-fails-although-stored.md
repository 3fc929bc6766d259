# W141: a block failed although it was stored

**Found by** a model that tested the programs, and confirmed by another on processes. With a damaged `directory.bin`, the request to block a
contact got status 500, and the contact was blocked.

**Cause.** The contact in the response was read from the directory and the store after the commit. So was that of an approval, and
the status after a change of the reading profile.

**Fix.** All three read the directory first. The changed fields come from the transaction.

**Tests.** `block_that_fails_on_a_damaged_directory_is_not_stored` and `profile_change_that_fails_on_a_damaged_directory_is_not_stored`.

**Cost.** Such a block must be repeated once the directory has been downloaded again.
