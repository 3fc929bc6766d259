# A duplicate replaced the receipt of a late message

**Found by** a model that read the fix of [L73](l73-sealed-resends-out-of-order.md). Another confirmed it in a test of two stores. It was not run on processes.

**How it showed.** A recipient read a late message, and then a resend of its successor, whose receipt had crossed that resend. The late message got no
receipt, so its sender kept it, even as a sealed text, until its timeout caused another resend. No mail was lost.

**Cause.** Late and repeated messages share a payload's second receipt, and the latest one took it.

**Fix.** A duplicate does not replace the receipt of a late message before a cell has carried that. The first receipt usually covers the duplicate.

**Test.** `duplicate_does_not_replace_the_unsent_receipt_of_a_late_message` failed before.

**Limit.** A payload has two receipts. If three separate runs need one at once, the third is confirmed only after another resend.
