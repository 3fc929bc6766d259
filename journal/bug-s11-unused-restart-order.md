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
