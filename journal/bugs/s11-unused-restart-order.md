# S11: an unused restart order stayed valid for clients for ever

**Found.** The manual stated it.

**Cause.** A verifier accepted every root that the organizer had signed, once its set had certified a statement.

**Fix.** The organizer signs a restart's root only together with a round and a height. A client, a server or the monitor whose latest
statement is beyond both refuses that root. The comparison uses the old chain, so the holders of the new keys cannot backdate it. The round is
a week after the survey, by the online machine's clock. Servers refuse to apply the order after it, so a restart by vote is never outlived.

The height allows 4 blocks per round from the surveyed state to the survey, and then one per round of that week. A first design had only the
round. Reading it showed that a majority that returns after two weeks would decide one block, and then never join the restarted network.

An earlier attempt rejected this rule, because a majority that keeps running beside a restart needs a further signature of the organizer. A
second restart order is one: it has a new expiry, and the restarted part applies it by vote, without a loss.

**Tests.** `verifier_refuses_a_restart_order_that_the_network_has_outlived` was an expected failure. It passes only with the root that the organizer
now signs. Its first body, with a root of 0.2.0, is still expected to fail, as `verifier_refuses_a_released_restart_order_that_the_network_has_outlived`. Also `network_that_has_outlived_a_restart_order_follows_only_a_new_one`, `expired_restart_order_is_refused` and
`majority_that_returns_after_the_expiry_of_a_restart_order_joins_the_restarted_network`.

**Cost.** An order must be submitted within a week of its survey. A split in which both parts run for longer ends only with a second restart.
A root has about 40 more bytes.

## What remains

A verifier still follows an unused order until it has seen the network outlive it: during that week, if it has been offline since, or if it has never
connected. An order of 0.2.0 has no expiry. `verifier_that_was_offline_refuses_an_unused_restart_order` is expected to fail.

Take such a verifier, and a root with a certificate of its set. In one history the organizer submitted the order, and in the other the holders of
its keys applied it themselves. The verifier's state, its clock and all that it receives can be equal in both, and it must follow the first.

A signature by `submit` does not separate them. Its key would have to be in the order file, so whoever has the file can make it. And the holders of a
quorum of the keys can answer `submit` as if they had applied the order. Only the offline key can, if every verifier demands its second signature
before it follows any restart. No restart would then deliver mail after `submit`, which the manual promises and the restart tests require.
