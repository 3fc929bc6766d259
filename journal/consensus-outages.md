# Consensus while servers are slow, dead or returning

## Problem

A slow or returning server must cost no more than a dead one, and a failure must not enlarge the work. Four simulated scenarios in
`qpost-consensus/src/tests/outages.rs` broke that. The propose timeout is 800 ms in each.

| scenario | cause | before | limit that the test now meets |
|---|---|---|---|
| A proposal is 400 ms late, 50 servers | Every server saw the proposer's prevote, and asked it for the block. | 105 copies sent | 25 |
| 10 of 50 servers return | All asked the first peer that reported its height. | 942 KB from one peer | 500 KB |
| The proposer is paused, and still connected | Only a disconnected proposer got the short timeout. | 920 ms | 400 ms |
| One of 4 validators sees the polka | Nothing spread it before that validator proposed. | decided in round 2 | round 0 |

## Options

Only the bold ones were built.

| option | verdict |
|---|---|
| A limit on a source's replies to all peers together | Byzantine peers could use it up, and stop catch-up. |
| **Requesters ask in groups of about 4 per source** | Each that is served becomes a source. Once a quarter have the data, nobody waits. |
| **A short timeout for a proposer that missed the previous height** | Its prevote precedes its proposal, and restores the whole timeout. |
| Malachite's broadcast of a lock's polka and proposal | It starts only in round 10, and then every locked validator sends both to all others. |
| **Fetching the polka of a precommit** | It works from round 0. Byzantine precommits without a polka can waste these requests, so they have their own timer. |
| Always running the precommit timeout | Each dead proposer would cost one more vote timeout, 2 s at 60 s rounds. |
| **Skipping it only after a quorum of nil prevotes** | That quorum and a polka would share an honest validator, so no lock exists. |

## At 500 servers

`measure_outage_of_a_fifth`, one seed, with all changes together. The first block of the outage got slightly worse. The 3,370 ms were not traced.

| step | before | after |
|---|---|---|
| healthy block | 240 ms, 1,256 KB | the same |
| first block of the outage | 230 ms, 1,256 KB | 270 ms, 1,306 KB |
| block whose first proposer is dead | 3,370 ms, 1,532 KB | 950 ms, 1,535 KB |
| return | 590 ms, 444 KB | 540 ms, 299 KB |
