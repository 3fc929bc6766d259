# T8: the test of corrupted steps fails its limit of 5 rounds

**Found by** a model that ran the ignored `corrupting_any_step_keeps_the_promises`, which passed in 0.2.0.

**How it showed.** With 2 of 20 servers altering poll replies, one message was read after 6 rounds. The test's other 207 scenarios meet their
limits, and the checker finds no broken promise in any of the 208, including its own deadline for reading.

**Cause.** The cells that client 0 sent in rounds 1 and 2 are both in column 11. Their recipient polls that column in rounds 3, 5 and 7. Its
gateway in round 3 is Byzantine, and alters that cell. The client must not repeat the half, since that would reveal a real poll, so it reads
the second cell in round 8. Without faults, the same cells take 4 rounds. No fix has slowed reading: other random draws avoided this gateway.

**Test.** `messages_are_read_within_five_rounds_although_two_servers_alter_poll_replies` was an expected failure. The original scenario fails under about
4% of the random draws, so this test has 240 messages, and gateways that alter every cell.

## A second gateway for every fetch failed

A model built it, and the original scenario passed. But it doubles the replies, and four existing tests failed. On declared uplinks of 1 Mbit/s, one
network committed nothing in 20 rounds, and another read nothing in 60. A network with little spare time no longer recovered from a late
commit in time. It also gives no bound, since both gateways can be Byzantine.

A client could instead detect an alteration without regard to content, if key holders authenticated a checksum of the padded reply. That was not
built. It would save one of the two rounds, and a gateway can still withhold a reply.

## The flat limit was also wrong without faults

Three consecutive cells in one column can need 6 rounds. In 20 seeds without any fault, 60 clients each wrote to the next in 4 rounds. One of
the 4,800 messages took 6 rounds, and 15 took 5. `assert_delivery` now allows the later of 5 rounds and the round in which a network without
faults reads those columns. It excuses no fault. `every_message_is_read_in_its_earliest_round_without_faults` shows that this bound is exact.

In that test's scenario, 6 of 240 messages also miss the checker's deadline for reading, by 1 to 4 rounds. All are read, and no other promise fails.

## The flat limit cannot hold

With second attempts, counted shares and canaries, that test still failed: a message that was due in round 7 was read in round 8. None of them
constrains a gateway, which can forge the counts, and a canary in every fetch would take a sixth of the polls.

Gateways are chosen without regard to mail, and any t of them can all be Byzantine and withhold their replies. A flat bound thus needs t + 1 gateways per
fetch, or 101 times the replies with 500 servers. A second model checked this argument, and the threat model states the limit.

`each_gateway_that_alters_a_poll_reply_delays_reading_by_at_most_two_rounds` replaces the test, with the same workload and seed. It adds two rounds to a
deadline for each such fetch while the recipient has unread mail, and also applies the exact model of each column. A first version counted the
fetches from round 0 on, which the reviewing model refused as too lenient. `corrupting_any_step_keeps_the_promises` uses the same deadline for altered poll
replies, and one round for each spoiled forward or mailbox reply.

Those deadlines also held in 6 further seeds for each of the three steps, with 144 messages each. The slowest message took 11 rounds.

## A third Byzantine gateway cost more than two rounds

Other random draws gave one recipient Byzantine gateways in four successive polls of a column. After the third, the client ranked that cell behind three later
cells of its sender, which cannot be shown before it. It was read in round 19, against a deadline of 17. An altered cell in the densely scanned rows now
precedes its own sender's cells for 8 retries. Junk still delays no other sender, and two equal replies remove it.

`corrupting_any_step_keeps_the_promises` passed on the new read path before this change.
