# H52: a later parameter order kept a split from ending

**Found by** a model, on real processes. A majority kept running beside a restarted network, and applied a parameter order that was signed after
the restart order. Both parts kept committing after they met.

**Cause.** A server refused a state whose parameters had a lower serial than its own, or a lower threshold under such parameters.

**Fix.** Neither rule applies to a certified state of a later generation. They protected nothing there: whoever has a quorum of a
root's keys can certify any state, including one with the latest parameters. So they stopped only honest restarts. An
[unused order](s11-unused-restart-order.md) now expires instead.

The ledger keeps its latest parameter order, and a server that has joined a restart proposes it again until the ledger has it or a later one.
Clients keep both rules, so those of the majority wait for that.

**Tests.** `majority_with_a_later_parameter_order_joins_the_restarted_network` was an expected failure.
`further_order_for_the_threshold_ends_a_split_with_a_later_parameter_order` has its first form again, in which no server is stopped. Also
`majority_that_joins_a_restarted_network_repeats_its_later_parameter_order`.

**Cost.** One order in the state, and in `parameter-order.bin`.

**Open.** A model that tested the fix let only 4 of 11 servers of the majority return, too few for the threshold of its later order. The majority's clients
then refuse the merged network. Following it would lower t below the organizer's latest signature, which no failure may do. A further order with
`--min-threshold` ends that. `clients_of_a_majority_follow_a_restart_that_cannot_apply_their_later_order` is expected to fail.
