# L850: a cancelled lifetime erased a contact's text

**Found** by a model that read the fix of [L730](L730-cancelled-lifetime.md), and confirmed by a directed test.

**How it showed.** Offline, a user set a lifetime, wrote a text, and ended the lifetime. They cancelled the first notice and the text. A text that the contact had written between the two
changes was then erased at the user's end alone.

**Cause.** The text had the setting when its notice was cancelled, so the change stayed in the history. Nothing removed it with that text.

**Fix.** Before its changes can leave, a client removes each superseded one whose notice is cancelled and whose setting no message has. That covers every order of cancellations and deletions.
A change that can have left stays, since the contact applies it too.

**Test.** `cancelled_change_that_another_has_superseded_erases_no_text_of_the_contact` failed without the fix.

**Review.** Another model found that a first fix also removed a change of a restored backup, which the original can have sent
(`cancelled_change_that_the_original_can_have_sent_reaches_a_text_of_the_contact`).

**Cost.** None.
