# H682: a crash of 30% in the round after several joins stalled the rounds

**Found by** a model that tested growth on processes. Release 0.4.0 has it too.

**How it showed.** 3 servers joined 14 in one round, and 5 founders then crashed. 9 servers held the mailboxes, and 10 were needed.

**Cause.** The join that raised t left a fifth of the holders spare. Further joins then raised the tolerated crashes, although they held nothing.

**Fix.** Once t has risen, a further join waits for the next commit unless the holders survive a crash of 30% of the members. The first join does not wait, since no commit would help it.

**Test.** `join_waits_for_a_commit_if_the_holders_of_the_mailboxes_would_not_survive_a_crash_of_30_percent` shows both rules.
The script that found it still fails: it kills five servers while the seventeenth waits, which is 31% of the members. Its successor kills 30% of the members.

**Cost.** Such a join takes a round longer.
