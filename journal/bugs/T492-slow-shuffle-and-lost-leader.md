# T492: a slow shuffle and a lost leader missed their first limits

**Found by** a model that [restored loosened tests](T492-loosened-tests.md).

| test | cause | fix | result |
|---|---|---|---|
| `slow_shuffle_of_300_mailboxes_commits_within_20_rounds` | [Outdated pulls](H660-outdated-pulls.md), and pings that timed out behind the backlog | Those of [H281 and H280](h281-work-after-a-failure.md) | **It remains open.** The commit follows its deadline by 19.7 rounds or more instead of 21.9, and the test allows 19.75. |
| `power_loss_of_a_fifth_with_the_leader_delays_a_commit_by_at_most_a_second_more_than_their_crash` | The leader was probed after two straggler timeouts, and the others after three. | The leader is probed after one, and the others after two if it has not answered. | It passes. It had missed its limit by 0.1 s. |

Starting no preparations beside the slow shuffle saved a round before those fixes, and nothing with them, so it was not kept. The dealers' uplinks are now full throughout:
the two large layers take 18.5 rounds, the other two 0.8, and the first preparation after the restart 0.2. Only fewer bytes would give a margin. One build passed the test, and
the next missed it, so it now has eight seeds, and is expected to fail. The limit of the passing test fell from 25 rounds to 22.

A later model measured each of the eight seeds, in seconds from the restart, where the test allows 200.

| variant | seconds |
|---|---|
| Unchanged | 198 to 231, of which three seeds pass |
| Records of at least 8,660 bytes instead of 4,096 (five seeds) | 197 to 203 |
| Records of at least 11,560 bytes | 197 to 202, of which six seeds pass |
| Records of 5,768 bytes, or of 64 KiB (three seeds each) | 198 to 214 |
| The pacer counts the headers of each segment (three seeds) | 199 to 212 |
| A backlog never raises the rate (three seeds) | 209 to 211 |
| Queue delays are measured against the connection's least one (three seeds) | Over 250 |

None passes, and larger records delay the polls on full links, so none was kept. In a slow run, one layer took 106 s instead of 92, and 119 s at one receiver, which is the time of one or two further dealings.
The probable cause is the [rate control](h281-work-after-a-failure.md#what-remains-of-h280), which does not see a queue in the sender's own uplink. Dealings already have 31 bits per element.

**Cost.** A leader that waits for stragglers answers more pings.

## Measured again

`slow_shuffle_of_300_mailboxes_commits_within_20_rounds` now passes on all eight seeds, since the changes of [the attempts](../attempts-in-an-outage.md), the [control frames](../control-frames.md) and the partitions.
Which of them saves the time was not measured.
