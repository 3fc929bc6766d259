# H151: a merge stopped the whole restarted network

**Found by** a model, on processes, in 4 of 4 runs of its final script.

**How it showed.** A majority at t = 3 applied a parameter order beside a restarted network. The first of its servers to merge repeated that order there,
under a lower t. The others became members but refused the state, so the network had no quorum although every server ran.

**Cause.** The fix of [H52](h52-split-after-later-order.md) lifted a server's bound on t only for a restarted state with older parameters.

**Fix.** It is lifted for every state of a later restart. That restart's signers could already present older parameters. The organizer's
`min_threshold` and a fifth of the key holders still bound t.

**Test.** `rest_of_a_majority_joins_a_restarted_network_that_already_has_its_parameter_order` failed before.

**Limit.** Clients keep their bound, so those of the majority wait until t is as high again, or for an order with `--min-threshold` (H52).
