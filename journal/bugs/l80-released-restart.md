# L80: a restart that 0.2.0 had signed caused no resends

**Found by** a model that read the code. A simulated network confirmed it: a `delivered` message was never read.

**Cause.** Only the new kind of order left a record, from which clients learn that rows are lost.

**Fix.** An activated ledger applies an order of 0.2.0 like a new one. A restart before the activation must replay unchanged, so the activation
adds a record for it. That states a loss, because nothing shows whether there was one. Servers remove no rows for it.

**Tests.** `sender_resends_the_mail_that_a_released_restart_order_discarded` and `clients_are_told_of_a_restart_before_the_activation`.

**Cost.** At the upgrade of a network that was ever restarted, each sender resends its messages without a receipt once.
