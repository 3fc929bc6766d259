# Saved mail and its confirmation

Figures are calculated for 500 servers, 5,000 clients and t = 100.

## Confirmations

A mailbox reply confirmed the last 32 rounds. A sender that left at `saved` for longer resent a delivered message.

| option | result |
|---|---|
| Ask the committee | Seven members fake a delivery, or cause a second copy. |
| A bitmap relative to the client's latest commit | A returning client submits before its first reply, which moves the bitmap. |
| **The client's latest 32 committed rounds, as runs** | 3 bytes per reply share for an online client. A client has no more unresolved submissions than that. |

The reply also states which rounds are overdue. That replaced the client's count of commits, which a restart reset, and all queries to the committee.

## Members that alter pieces

A holder searched only the subsets of the first 11 pieces, so 5 wrong ones lost a submission that 15 members had saved.

| option | result |
|---|---|
| A MAC on each piece | 7,500 more elements in an upload of about 5,000. |
| Another 11 pieces in each round | It succeeds with probability 85%, 54%, 23% and 5% for 5 to 8 wrong pieces. |
| All 6,435 subsets | A bad client costs each holder 18 ms instead of 0.9. |
| **Both, with 131,072 further subsets per attempt** | A random 20% that alters every part and piece needs about 88,000. |

Reports of undeliverable submissions had the same flaw: 11 pieces that did not open counted as proof.

## Members that withdraw

Holders stored nothing, so nine members could drop a forwarded submission if its round did not commit. Holders now keep verified
shares, and release no epoch before those are overdue. The shares stay in memory: the committee's disks already cover crashes.

## The evidence of `saved`

A Byzantine gateway can skip 4 honest members. The client sent them their shares 0.1 rounds later, but had already reported `saved`.
It now waits for all answers, or the end of the round. That costs at most 0.28 rounds, and only while a connected member is silent.

## What is left

| Byzantine servers | honest members without a share | committees that can lose a submission before they forward it |
|---|---|---|
| A random 20% | None | 0.06%, against 16% before |
| | 5% are down | 0.27% |
| | 10% are down | 0.79% |
| | 4, which the gateway skips on a link too slow for the client's own shares | 16%, in the rounds of a Byzantine gateway |
| 9 of every 15 on a third of the ring | None | 32% |

In each case the message stays `saved`, and its sender resends it through another committee after 10 commits.

Two copies of a client still share confirmations. Telling them apart needs each submission's nonce in the commit, which is 40 KB per block.
