# W20: "safe to go offline" with a saved message of 0.1.0

**Found by** a model that tested the upgrade on processes.

**Cause.** The status counts saved messages through an index that release 0.1.0 lacks, and no migration filled it.

**Fix.** The status reads the outbox until the round loop has completed the index once.

**Test.** `saved_message_of_release_0_1_0_counts_as_undelivered`.

**Cost.** One scan of the outbox for each status before the first round.
