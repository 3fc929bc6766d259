# H688: a crash of 30% in the round after a joint join stalled the rounds

**Found by** a model that tested the fix of [H503](H503-second-servers-never-rejoin.md) on processes. It is fixed for the mailboxes.

**How it showed.** Five servers joined five, and three of the ten crashed before the next commit. Three live servers held the mailboxes, and four were needed.

**Cause.** Only members get shares, and the joins raise t at once. No commit can come between them.

**Fix.** With t = 1 and up to 7 participants, every commit has tags, so two holders recover the mailboxes. The handover [no longer waits](H687-signers-after-joins.md) for a commit.

**Tests.** `mail_is_read_after_a_crash_of_30_percent_between_a_joint_join_and_its_first_commit` has running servers. It replaces a test that counted a dealer quorum on the ledger, which tags do not need.

**Cost.** Two small layers per round in such a network.

## What remains

Two of the five founders must not crash between the joins and the handover, nor three before the newcomers have repaired their rows. The five did not survive either without the joins.
`signers_survive_a_crash_of_30_percent_directly_after_a_joint_join` is expected to fail.

No protocol survives those crashes from the time at which the ten servers run:

1. Clients have accepted a set of five signers with a quorum of four. A newcomer has no key of it, and cannot be given one, since its operator would then have two.
2. So a handover needs four founders, after at least one message of the newcomers. If two crash before that, three remain, of which one may be Byzantine.
3. A client that accepted three would also accept the two others with the Byzantine one.

A protocol could call the newcomers members only after the handover. That changes the outcome of no run, so it was not built.
