# S1081: a second endorsement after a rollback of the disk

**Open, and new since 0.5.0.** A [review](../review-of-attempts-and-budget.md) argued this from the code, as its finding B5. It has no test.

A restarted server now joins the previous round's polls, and relies on its durable record of endorsements. A copy of its disk from the last six rounds lacks that record, and is too recent to be detected. The server can then endorse a second
transcript for the same pads. It thus counts as one more Byzantine server for that round. Release 0.5.0 skipped those polls after every restart, which stopped all reading in a rolling restart.

Nothing was tried yet. One option is an endorsement quorum with a margin for restarted servers. Another is that a restarted server first asks its peers what it has endorsed.
