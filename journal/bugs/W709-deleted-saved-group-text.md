# W709: a deletion promised the arrival of a saved group text

**Found** by a model that tested on processes. A saved text was deleted, and was said to arrive. Its cell was stranded, so the members reported it as missing, and showed it after its successor.

**Cause.** The report treated it like a message to a contact. A deleted text to a group is never resent, and withholds no later one, so it arrives only if its one cell does.

**Fix.** The outcome is `may_arrive` until the text is delivered. The members' gap and the late text are as promised.

**Test.** `deletion_of_a_saved_group_text_does_not_promise_its_arrival` failed before.

**Cost.** None.
