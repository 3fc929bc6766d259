# An outage of a fifth expired and refused mail

**Found by.** A model that reviewed the size limits, and reproduced it on separate processes.

**How it showed.** With 3 of 15 servers down for 8 commits, a delivered message expired on day 8 of 30, and new mail was refused.
By calculation, 100 of 500 lower k from 72 to 1.

**Cause.** t stays after departures, so no code met the condition on error correction, and k fell to 1. The budget was at once
counted in that code, and nothing bounded the re-encoding.

**Fix.** The budget is counted in the widest code so far in which the members can answer polls, which a fifth of absent servers
never changes. A narrower code is the widest tolerable one, starts only if all copies fit half of the budget, and is given up at
three quarters. The activation derives the budget code of a network whose k has already fallen.

**Rejected or failed.** Waiting for hours before k falls only postpones the loss. A check of the budget at the start of a
re-encoding alone misses traffic that grows afterwards. Neither was built.

**Tests.** `ledger/tests/outages.rs`, whose first test covers every size from 5 to 1,000. Networks of 0.1.0 and 0.2.0 with 15
processes were upgraded when healthy, with a fallen k, stalled, and before a restart order. Each read its old and new mail.

**Cost.** A shrunken network with a large dropbox keeps its wide code. With 400 of 500 members, a fetch needs 342 of them, and a
narrow one corrects 59 wrong shares instead of 80 or more. A larger budget restores that. Below the reply quorum, k must still
fall, and the budget then expires rows older than 7 days.

**What remains.** A model that tested the fix shrank a network until its code needed every member, and then lost mail in a brief
outage of one. The budget now expires nothing for a day after its code becomes unusable, and refuses mail if it is full. The code
returns with the servers. A longer outage still expires rows, which `outage_of_a_shrunken_network_for_two_days_expires_no_row`
shows as an expected failure.
