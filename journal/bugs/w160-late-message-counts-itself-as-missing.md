# W160: a late message counts itself as missing

**Found by** a model, on processes, in 2 of 2 runs. A deleted text expired, the recipient read a later tombstone, and the text's sealed resend then had a `missing_count` of 1.

**Cause.** The gap before a tombstone is reported by the next message that is read, even if that is the one from the gap.

**No fix was built.** The recipient stores only the number of missing messages. Subtracting each late one would hide a real loss if it belongs to an earlier gap,
so a fix must store the gap's sequence numbers.

**Test.** `sealed_resend_that_is_read_after_a_later_tombstone_reports_no_gap` is expected to fail.

## Fixed in 0.4.0

The [new message layer](../message-layer.md) has no tombstones, and its receipts name single messages.
