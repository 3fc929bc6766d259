# T495: looser checks and new limits of the servers

A model that wrote none of these changes gives the verdicts, and another has checked them.

## Tests

| change | verdict |
|---|---|
| The test of slow completions sorted its last three rounds. | It is exact again. The earlier sequence fails, because the completion is now in the fifth round instead of the sixth. No document fixes that round. |
| The ledger's fixture has the rules of protocol version 5. | Stored blocks replay under the earlier rules, so `ledger_tests_pass_under_the_rules_of_protocol_version_4` runs all tests of the ledger with the earlier fixture too. It skips only those of the new rules. The tests of H231 failed in it, as they must. |
| The bounds of an upload and its shares rose from 23,000 and 49,000 bytes. | The fix of L433 needs 101 lanes instead of 108. The test keeps the earlier bounds for 108 lanes, so any other growth fails it. |

## Limits

| limit | what 0.4.0 stated | why it remains |
|---|---|---|
| Below 50 servers, a saved submission tolerates fewer than 10 members. | Its figures were for 500 servers, and `round.md` said "without t of them, or without 10 from t = 10 on". | More than t deviating servers are outside the model. |
| With 30% down, 16 servers can stall the rounds. | "An outage uses up the tolerance for other faults", and a commit quorum of 335 of 350. | A block needs over two thirds of the members, and a checked product 3t + 1. With 30% down and 20% Byzantine, half remain. |
| An adversary that chooses the 30% can stall them. | The promise was for a random 30%. | It can first keep the others from a commit, and then stop that commit's holders. |
| The loss of 40% of the signers' keys needs a restart. | "200 signers lose their keys" | If 60% could certify, the other 40% and the Byzantine 20% could certify a fork. |
| A random 20% keep the link keys of up to 7% of the clients. | The same for "7 absent or Byzantine members in a committee", without the figure. | Such members [may hold](../closing-epochs.md#what-cannot-be-decided) a saved submission that needs the key. |
| From 25 servers on, a stall postponed the erasure. | Nothing | [Fixed](S438-epoch-keys-never-erased.md). From t = 10, one absent member may be the only honest holder, so a stall keeps most link keys. |
| A key's thief can show a false revocation with 17 of 32 sampled servers. | `ledger.md`: "t + 1 of up to 32 random key holders, or from a majority" | Only its cost prevents a fix, so it is the open bug [S686](S686-sampled-revocations.md). |

## Commit f7ac81e4

It had no second reviewer. It breaks no invariant: its inputs are clocks, attempts and transfer sizes, which are independent of mail, and it changes no threshold. A server with a slow
clock still follows, since 40% of the servers remain if 30% are slow and 30% down. Its ranking of large downloads counts all bytes of a connection, so stalled frames of Byzantine peers
can keep three of the four slots, and delay a snapshot. That was found by reading.
