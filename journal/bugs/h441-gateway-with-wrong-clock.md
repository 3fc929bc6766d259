# H441: servers with wrong clocks delayed reading, although crashed ones did not

**Found by** a model that tested real processes. With 3 of 10 clocks 0.3 rounds ahead, half of the texts took over 4 rounds, and the slowest 33.

**Cause.** Such a gateway has passed its deadline when the fetch arrives, and refuses it. The client only logged that, and counted it as a response, so its next fetch got no
second gateway. The simulation showed the same kind with slow clocks: that gateway forwarded only after the polls had begun.

**Fix.** After a refusal the client sends the fetch to the next candidate, up to three times and only before its last send time. A refusal is no response. A gateway forwards
as soon as most members have.

| 72 texts, simulated, 3 of 10 clocks | slowest before | after |
|---|---|---|
| 0.3 rounds ahead | 12.0 rounds | 4.0 |
| 0.3 rounds behind | 5.3 | 3.3 |

**The second cause** was not in the recipient. With the first fix, the real case still had texts that took 44 rounds. Three fast servers exceed t, so all others followed them
into the shuffle and the polls, and then refused the fetches of the clients with late send times. In the simulation, clocks 0.6 rounds ahead stopped all reading. An attempt
whose deadline has not passed now needs more servers than may crash.

A gateway also released second parts only from a loop that slept until its own deadline, which seed 4 of `clock-steps` showed. It now does so whenever it forwards.
Another model then found that a gateway 1.2 rounds behind still forwarded late, because it counted only the batches of its own round. With that fixed,
its script read all 90 texts within 3.5 rounds (one run).

**Test.** `every_fetch_is_answered_while_three_of_ten_clocks_are_off_by_a_part_of_a_round`, which lacked 15 of 40 fetches without the first fix. Its offsets of 0.6 and 1.5 rounds are for the second.

**Cost.** One further upload per refusal. Replacements share the second gateway's checksum seeds, so a Byzantine one can spoil its successor's reply.
