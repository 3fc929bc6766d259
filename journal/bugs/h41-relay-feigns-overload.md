# H41: relays can feign an overload

**Found by** a model that read the fix of H15. It was not shown on processes, because it needs a deviating server.

**Cause.** Every authentic copy of a record that had arrived counted as redundant. A relay that had kept one record of each of over a third of the
peers could replay them at any time, and so keep a server's timeouts 4 to 16 times as long.

**Fix.** A redundant copy counts only if a pull of the last 4 idle timeouts requested it. That costs 384 bytes per connection.

**Tests.** `replayed_record_counts_as_no_redundant_copy` was expected to fail, and passes unchanged. `pull_covers_only_later_records_and_expires`
covers the range.

## Delayed answers

A relay can delay or repeat the answers to pulls that it carries. If those name over a third of the peers within 4 idle timeouts, the server
assumed an overload.

| failed attempt | tests that failed |
|---|---|
| Only one copy counts per pull. | `new_mail_is_read_on_full_links_whose_rate_is_not_declared` |
| The copies must arrive on more disjoint pairs of source and relay than a fifth of the servers can be in. | `polls_are_answered_on_overloaded_servers`, `mail_is_read_between_shuffles_that_take_over_four_rounds` |

The second stops any fifth of the servers, but needs more copies to detect a real overload. In 12 simulated overloads of 80 rounds, it gave as many
poll replies as before: 222 on average, against 211. Single seeds varied from 114 to 342 before it, so those tests may depend on their random draws.

They did, and now have [a margin](../preparations-under-overload.md). The second attempt is the fix, with more than t pairs. Fewer suffice if the timestamps of
over a third of the direct connections show queues, which no relay can cause. `copies_through_one_relay_are_no_overload` passes unchanged.
A coalition of t still needs only one redundant copy on an honest path, in a round in which the server pulls from over a third of its peers.
