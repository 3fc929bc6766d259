# H81: a higher threshold could exceed the limit of the client capacity

**Found by** models that read the code. Tests confirmed that the orders were signed and applied. Nobody has run a round of that size.

**Cause.** A higher t leaves fewer lanes, and so multiplies the bytes per mailbox. The ledger and the organizer checked only a rise of the
capacity. A restart checked it under the default threshold, and not under its own.

**Fix.** No order may lower the limit below the capacity. The ledger, `set-parameters` and `restart sign` share that rule, and a later order does not
inherit a refused threshold. A restart takes over an unconfirmed capacity only within the limit of its own threshold.

**Tests.** `order_does_not_raise_the_threshold_beyond_the_limit_of_the_capacity`,
`threshold_that_the_capacity_forbids_is_not_signed_and_reaches_no_later_order` and `restart_keeps_the_capacity_within_the_limit_of_its_threshold`.

**Cost.** A small network with many mailboxes cannot raise t above a fifth. Joins still raise it, whatever the capacity.
