# H50: a refused parameter order blocked all later ones

**Found by** a model, on real processes, with a threshold that 10 servers and 10 unused slots could not support, and with a capacity that 14
members at t = 3 could not. Later orders inherited the value, including the one that would have ended a stall.

**Cause.** The organizer's bounds differed from the ledger's: they counted unused ids, and assumed the default t.

**Fix.** The capacity is bounded by the imported members, and by the higher of their threshold and that of the order, at signing and again whenever a later order inherits it. An unsupported
rise of the threshold returns to the confirmed values, unless an unconfirmed order may have been a fall, in which case the command asks.

**Tests.** `capacity_that_the_ledger_refuses_is_not_signed_and_reaches_no_later_order`, `capacity_is_bounded_by_the_threshold_of_its_own_order` and
`refused_rise_of_the_threshold_is_left_out_although_many_identifiers_are_unused`.

**Cost.** A network that has grown needs an import before its capacity can exceed the limit of its earlier size.
