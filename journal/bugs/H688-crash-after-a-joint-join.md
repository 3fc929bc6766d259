# H688: a crash of 30% in the round after a joint join stalled the rounds

**Found by** a model that tested the fix of [H503](H503-second-servers-never-rejoin.md) on processes. It is only narrowed.

**How it showed.** Five servers joined five, and three of the ten crashed before the next commit. Three live servers held the mailboxes, and four were needed.

**Cause.** Only members get shares, and the joins raise t at once. No commit can come between them.

**What changed.** With t = 1 and up to 7 participants, every commit has tags, so two holders recover the mailboxes. The handover [no longer waits](H687-signers-after-joins.md) for a commit.

**Test.** `mail_is_read_after_a_crash_of_30_percent_between_a_joint_join_and_its_first_commit` has running servers, and fails without the tags. Its crash comes a round after the joins, so it follows the handover.

**Cost.** Two small layers per round in such a network.

## What remains

Two of the five founders must not crash between the joins and the handover, nor three before the newcomers have repaired their rows. The five did not survive either without the joins.
`signers_survive_a_crash_of_30_percent_directly_after_a_joint_join` is expected to fail. So is `mailboxes_survive_…`, which asks for a dealer quorum, with which no Byzantine holder can delay the recovery.

A reviewing model refuted a proof that no protocol survives those crashes: at the restart, an operator's second server could get a copy of its first one's signer key, which would still be one vote. That was not
built, and would not cover the rows.
