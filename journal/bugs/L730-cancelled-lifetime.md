# L730: a cancelled change of the lifetime took effect

**Found** by a model that tested the programs. `qpost cancel` said that the notice will not arrive, and the contact's next text was erased at both ends.

**Cause.** The change is stored at once, and each later payload states it. A cancellation removed only the notice.

**Fix.** Cancelling a notice undoes its change, if the client has chosen no cell since and no later message has it. Otherwise it is refused, and the error names
`qpost disappear`. A notice that is cancelled as the successor of a text is queued again.

A model that tested this fix, and one that reviewed it, found four faults:

| how it showed | fix |
|---|---|
| A released text had the cancelled lifetime, and made it take effect. | Any other message with that setting prevents the undoing, not only a later one. |
| The cancellation also undid the contact's concurrent change ([S736](S736-cancelled-notice-undoes-the-contact.md)). | It returns to the latest setting that a message has had. |
| A superseded notice could not be cancelled. | It can. |
| Nor could one that a block holds, so `--unblock --cancel-held` failed. | A change stays undoable while its contact is blocked. |

A further tester cancelled a superseded notice whose setting a text had, and then the later one, which returned to the first lifetime without a notice. The later
change is now final in that case.

The reviewer found the changed tests as strict, and no dependence on mail.

**Tests.** `store::tests::setting_notices`.

**Cost.** A notice whose change can have left, such as one in a backup, can be cancelled only after a further change. Its `cancel_scope` does not show that.
