# W719: a writer held a text although a key fitted

**Found** by the groups' model (seed 349537). The writer had missed the snapshot of the epoch before an addition.

**Cause.** It had that epoch's key from the next snapshot, but not its members.

**Fix.** A snapshot states since which epoch members have only been added, but none before its recipient's addition.

**Test.** `writer_that_has_missed_the_snapshot_before_an_addition_uses_its_key`.

**Cost.** 5 bytes in a snapshot.
