# W98: the time to stay online omitted resends of deleted messages

**Found by** a model that tested the fix of [L73](l73-sealed-resends-out-of-order.md), which caused it.

**How it showed.** While 20 deleted texts were resent, the estimate for a new message was 3 rounds, and its delivery took 19.

**Cause.** New mail waits for the sealed resends, but `measure_queue` omitted their fragments from `cell_count`.

**Fix.** It counts them. Each waits for the previous one whatever the number of mailboxes, so each of their rounds counts with all of its cells.

**Test.** `estimate_of_the_queue_includes_sealed_resends` failed before. `estimate_of_the_queue_has_the_rounds_of_sealed_resends_for_any_mailbox_count`
compares the estimate with the rounds. On processes, the estimate rose from 3 rounds to 23, with 1 and with 4 mailboxes, and the delivery took 21 to 22.

**Cost.** With several mailboxes, the estimate is too long if other contacts' mail or resends share those rounds.
