# H52: a later parameter order keeps a split from ending (open)

**Found by** a model, on real processes. A majority kept running beside a restarted network, and applied a parameter order that was signed after
the restart order. Both parts kept committing after they met.

**Cause.** A server refuses a state whose parameters have a lower serial than its own.

**Why that rule stays.** To the majority, the restarted network is indistinguishable from one that former members have started with an
[unused restart order](bug-s11-unused-restart-order.md). Following it would lower t against the organizer's latest signature. Passing the later
order to the restarted part does not help in general: with too few members for its threshold, that part refuses it.

**Remedy.** Once the restarted part has a further order with `--min-threshold`, the majority joins it. The majority must be stopped or cut off during
the submission, because `submit` follows whichever part answers first.

**Tests.** `further_order_for_the_threshold_ends_a_split_with_a_later_parameter_order`, and the expected failure
`majority_with_a_later_parameter_order_joins_the_restarted_network`.
