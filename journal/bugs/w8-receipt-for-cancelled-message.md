# W8: a receipt that named a cancelled message confirmed nothing

**Found by** a model that tested release 0.2.0.

**Cause.** The sender had forgotten the identifier, so it ignored the receipt, which also covered earlier messages.

**Fix.** The message's [tombstone](l5-erased-messages-and-order.md) keeps its identifier and sequence number.

**Test.** `receipt_that_names_a_cancelled_message_confirms_its_predecessor`.

**Cost.** About 50 stored bytes per such message.
