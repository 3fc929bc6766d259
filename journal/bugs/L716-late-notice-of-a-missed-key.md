# L716: a blocked member was told of a lost text only two retention periods later

**Found** by the groups' model (seed 336361). A read-only member could not decrypt a snapshot, and was blocked before the owner had repeated it.

**Cause.** The notice came only once the cells of the member's last key had expired, long after those of the key that it lacked.

**Fix.** After an undecryptable cell of the owner, it comes at the end of the epoch. The owner's next snapshot still ends it.

**Test.** `member_is_told_once_its_epoch_has_ended_after_an_undecryptable_cell_of_the_owner`.

**Cost.** None.
