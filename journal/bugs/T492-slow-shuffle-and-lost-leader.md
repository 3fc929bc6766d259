# T492: a slow shuffle and a lost leader missed their first limits

**Found by** a model that [restored loosened tests](T492-loosened-tests.md).

| test | cause | fix | result |
|---|---|---|---|
| `slow_shuffle_of_300_mailboxes_commits_within_20_rounds` | [Outdated pulls](H660-outdated-pulls.md), and pings that timed out behind the backlog | Those of [H281 and H280](h281-work-after-a-failure.md) | **It remains open.** The commit follows its deadline by 19.7 to 19.9 rounds instead of 21.9, and the test allows 19.75. |
| `power_loss_of_a_fifth_with_the_leader_delays_a_commit_by_at_most_a_second_more_than_their_crash` | The leader was probed after two straggler timeouts, and the others after three. | The leader is probed after one, and the others after two if it has not answered. | It passes. It had missed its limit by 0.1 s. |

Starting no preparations beside the slow shuffle saved a round before those fixes, and nothing with them, so it was not kept. The dealers' uplinks are now full throughout:
the two large layers take 18.5 rounds, the other two 0.8, and the first preparation after the restart 0.2. Only fewer bytes would give a margin. One build passed the test, and
the next missed it, so it now has eight seeds, and is expected to fail. The limit of the passing test fell from 25 rounds to 22.

**Cost.** A leader that waits for stragglers answers more pings.
