# Orders inherited the values of unsubmitted ones

**Found.** Models that tested the programs found three cases. A restart lowered t while `sign` printed "3, was 3". A restart
applied a deleted retention order, which expired mail (L25). A refused rise of t made later orders fail and new invitations
unusable (W11).

**Cause.** The registry stored each order's parameters at signing, and every later token started from them.

**Fix.** A restart takes its parameters from the surveyed ledger, and always states its threshold. `set-parameters` prints every
value, omits an infeasible rise of t, and refuses to repeat an unconfirmed fall. Invitations take the lower of the signed and the
confirmed bound. A capacity that the ledger would refuse is refused at signing (H17).

**Alternatives and limits.** Dropping an unconfirmed fall as well was rejected: if it is in effect, a client that was offline
meanwhile needs its `threshold_serial` in all later parameters.

A first version dropped every unconfirmed rise. A model that tested it lost a valid rise that way, and locked an offline client
out with a fall that followed a rise. The registry now records falls, and `threshold_serial` never decreases.

It also showed that a rollback undid a longer retention. Without a quorum, the restart now keeps the larger retention, budget and
capacity, and prints its parameters. Invitations also allow an unconfirmed fall that a refused rise followed.

Letting a smaller capacity replace an unconfirmed one was undone: if the larger is in effect, every later order is refused.

**Tests.** `restart_without_a_quorum_never_shortens_the_retention`,
`later_orders_do_not_inherit_the_threshold_of_an_unsubmitted_restart`,
`unconfirmed_rise_of_the_threshold_reaches_only_later_orders_that_the_servers_can_apply`,
`unconfirmed_fall_after_a_rise_is_repeated_only_on_request`,
`capacity_is_bounded_by_the_servers_and_by_every_signed_order`.

**Cost.** After lowering t, the next parameter order needs an import or the option again.
