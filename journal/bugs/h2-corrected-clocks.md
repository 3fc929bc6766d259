# H2: a clock that was briefly ahead stopped reading, or all rounds

**Found by** two models, on real processes.

## How it showed

After one server at a time had its clock ahead for two rounds, nobody read. After 4 of 10 were days ahead at once, nothing
committed. A server that started with its clock ahead erased no epoch keys.

## Cause

- Tasks kept future rounds, or slept until them: attempts, polls, forwarding, introductions, the status and key erasure.
- A server followed t + 1 peers into any attempt.
- Consensus counts votes of over a third as an endorsement. Four wrong clocks thus made the other six vote for a future block.
- The record of poll endorsements, and shares of future rounds, blocked the present rounds.

## Fix

- A server whose clock falls by 2 rounds restarts its tasks from the disk. That covers all state in memory, whereas clamping
  each value would miss the next one that is added.
- It ignores attempts over 2 rounds ahead of both its clock and its ledger, and prevotes no fresh block over 3 ahead.
- `poll-endorsement` has ranges of rounds. Future shares do not count toward a client's backlog.

The first attempt lacked the change to consensus, and the test with four clocks still committed round 25,922.

## Tests

The four passing tests of `clocks` failed before the fix. The erasure test then got 10 more rounds, because the key was still
present in round 18 with the fix. `endorsements_of_future_rounds_block_only_those_rounds` also reads the record of 0.2.0. The
three triggers pass on processes.

## Cost

A correction costs the server a reconnection, its preparations and its shares in memory. A server whose clock is over 3 rounds
slow counts as down after a stall, until the next block.

## Merged ranges blocked the present

A model suspected it from the code. Above 16 ranges, `poll-endorsement` merged the oldest two, although the present could lie between them. It
now merges the two with the smallest gap (`many_ranges_of_future_rounds_block_no_present_round`).

## Further parts

Over two thirds of the clocks can put [the ledger ahead](h2-ledger-ahead.md), and clients [followed fewer](h2-client-follows-wrong-clocks.md).
