# An unused restart order stays valid for clients (open)

**Found.** The manual stated it.

**Cause.** A verifier accepts every root that the organizer has signed, once its set has certified a statement.

**Fix.** None.

**Alternatives and limits.** An expiry does not help, because the set's holders can backdate a handover. Refusing a root once the
old chain has continued would strand the clients of a real restart from lagging survivors. Both histories look the same to a
client, unless the organizer signs a second time after the restart. That was not built.

An expiry that the verifier compares with its own latest statement would avoid the backdating. It was rejected too: after a restart beside a running
majority, that majority's clients have such a statement, and must follow it into the restarted network, or all their mail stops.

**Tests.** The expected failure `verifier_refuses_a_restart_order_that_the_network_has_outlived`.

**Why no rule of the verifier alone can fix it.** Take a verifier that has followed the old chain to some statement, and then gets a
root with a certificate of its set. In one history the organizer submitted that order beside a running majority. In the other the
organizer discarded it, and the holders of its keys applied it themselves. The order, its keys, and every signature that the verifier
receives can be equal in both. It must follow the root in the first history, which is what
[H52](bug-h52-split-after-later-order.md) asks of the majority's servers, and refuse it in the second. No function of its input does
both. Only a further signature of the organizer, after the restart, makes the histories differ. That costs a second use of the offline
key per restart, and was not built.
