# W14: a receipt was lost with a cancelled reply

**Found by** a model that tested release 0.2.0.

**Cause.** Receipts became due again only if the failed cell had no fragment. Otherwise its resend was to carry them.

**Fix.** They become due after every failed cell. A resend still takes them.

**Test.** `receipt_is_repeated_although_the_reply_that_carried_it_is_cancelled`.

**Cost.** None.
