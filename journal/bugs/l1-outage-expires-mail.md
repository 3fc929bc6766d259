# An outage of a fifth expired and refused mail

**Found by.** A model that reviewed the size limits, and reproduced it on separate processes.

**How it showed.** With 3 of 15 servers down for 8 commits, a delivered message expired on day 8 of 30, and new mail was refused.
By calculation, 100 of 500 lower k from 72 to 1.

**Cause.** t stays after departures, so no code met the condition on error correction, and k fell to 1. The budget was at once
counted in that code, and nothing bounded the re-encoding.

**Fix.** The budget is counted in the widest code so far, which absent servers never change.
A narrower code is the widest tolerable one, starts only if all copies fit half of the budget, and is given up at
three quarters. The activation derives the budget code of a network whose k has already fallen.

**Rejected or failed.** Waiting for hours before k falls only postpones the loss. A check of the budget at the start of a
re-encoding alone misses traffic that grows afterwards. Neither was built.

**Tests.** `ledger/tests/outages.rs`, whose first test covers every size from 5 to 1,000. Networks of 0.1.0 and 0.2.0 with 15
processes were upgraded when healthy, with a fallen k, stalled, and before a restart order. Each read its old and new mail.

**Cost.** A shrunken network with a large dropbox keeps its wide code. With 400 of 500 members, a fetch needs 342 of them, and a
narrow one corrects 59 wrong shares instead of 80 or more. A larger budget restores that.
`shrunken_network_with_a_large_dropbox_keeps_its_rows_and_corrects_59_shares_of_400` shows that limit. It has no fix in this
code: correcting 80 of 400 needs k = 36, which takes twice the bytes, so a dropbox above half of its budget would overrun it or
expire rows. With 100 of 500 down and not yet removed, a narrow fetch corrects 59 too.

**Tried and failed.** The fallback code, which the budget does not count, started as soon as the budget code corrected under a fifth. That test then
passed, but an outage of 100 of 500 servers took the dropbox to 270% of its budget, which is the original bug's full disks.
`absent_fifth_expires_no_row_refuses_no_mail_and_overruns_no_budget` and `narrower_code_is_given_up_before_growing_traffic_fills_the_budget` failed.

**Why no choice of k works.** A narrow reply is a codeword of dimension 2t + 2s + k - 2, so correcting 80 of 400 needs 2s + k <= 42 at t = 100, and
failures may not lower t. Each server stores a k-th of the cells, so k <= 36 at least doubles its bytes. Above half of the budget, it must exceed the budget,
expire rows, or correct fewer. Only a fetch of lower degree would avoid that choice.

## A further outage of a shrunken network

**Found by.** A model that tested the fix. It shrank a network until its code needed every member, and stopped one more.

**Cause.** The budget code fell with the members, so the same rows counted twice. A first repair suspended expiry for a day, and
refused mail meanwhile.

**Fix.** Absence never changes the budget code. The members use a fallback code that the budget does not count. It becomes the
budget code when the organizer lowers t, which bounds the overrun. Even then, earlier rows keep their earlier size in the count.

**Tests.** `outage_of_a_shrunken_network_for_two_days_expires_no_row` failed before.
`outage_below_the_reply_quorum_expires_no_row_and_refuses_no_mail_with_or_without_a_lower_threshold` covers 5 to 1,000 members.

**Cost.** The dropbox exceeds its budget for as long as the outage lasts, by calculation up to 4 times. The re-encoding had the
same peak before. Rows that fill the budget cannot be readable by fewer servers and also fit it.
