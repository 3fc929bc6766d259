# L433: saved mail could need its sender after the crash of 30%

**Found by** a model that reviewed the stated limits.

**How it showed.** By calculation. If a tenth of an epoch's key holders were replaced before the crash, too few remained for its input quorum with a
probability of 0.2% with 500 servers, and of 3% with 100.

**Cause.** `get_input_lanes` counted on the crash hitting the servers that had joined during the epoch too. The fix was rejected for its bytes.

**Fix.** The lanes fit the key holders that remain if the crash hits only them, whenever it leaves a round quorum. Stored blocks replay with the earlier formula.
An epoch that has more lanes, such as the first of a new or an upgraded network, is outdated after a change of 5% instead of 10%, up to which its lanes survive any crash.
Replacing it at once was tried, and gave every network of 50 or more servers a second epoch after two rounds.

**Tests.** `submission_survives_any_crash_of_30_percent_that_leaves_a_round_quorum` covers 5 to 1,000 servers. Two tests in the ledger's
`activation.rs` cover its epochs.

**Elsewhere.** The quorums of fetches and of wide mailboxes also count on a random crash. A fetch is repeated in the next epoch, and
`every_size_keeps_the_margins_of_narrow_lanes_and_has_spares_with_a_tenth_light` checks that the mailboxes survive any crash.

**Cost.** These are the bytes per round that `qpost plan` predicts, before and after.

| servers, clients | lanes | a submission | a client | a server |
|---|---|---|---|---|
| 100, 1,000 | 22, 21 | 18,205, 19,135 | 60,661, 61,591 | 17.31 MB, 17.39 MB |
| 500, 5,000 | 108, 101 | 23,165, 24,715 | 68,105, 69,655 | 19.69 MB, 19.82 MB |
| 1,000, 50,000 | 215, 201 | 33,240 in both | 111,724 in both | 149.39 MB, 149.26 MB |

With 500 servers, an encoded upload now has 24,036 bytes, and its shares 51,600. The test that pins these sizes had 23,000 and 49,000, and now has 24,200 and 51,800.
