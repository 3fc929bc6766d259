# L730: a cancelled change of the lifetime took effect

**Found** by a model that tested the programs. `qpost cancel` said that the notice will not arrive, and the contact's next text was erased at both ends.

**Cause.** The change is stored at once, and each later payload states it. A cancellation removed only the notice.

**Fix.** Cancelling a notice undoes its change, if the client has chosen no cell since and no later message has it. Otherwise it is refused, and the error names
`qpost disappear`. A notice that is cancelled as the successor of a text is queued again.

**Tests.** The first three of `store::tests::setting_notices`.

**Cost.** A notice that has been submitted or is held can no longer be cancelled.
