# S852: a disappeared text stays at its restored recipient

**Open. Found** in one run of a model that tested the programs, whose history was not kept. A directed test showed the same result.

**How it showed.** A user set a lifetime after a backup, and the contact wrote a text before it had fetched that. The text disappeared at both ends. The restored client read it again, and kept it.

**Cause.** The text does not carry that setting. The restored client learned it from the contact's next cell, and a setting reached no direct text that had already arrived.
Since the fix of [L859](L859-ended-lifetime-of-a-backup.md), that also holds for a lifetime that the backup has, and after a move.

**A failed attempt.** For one to two retention periods, a setting also reached the texts that were written before a restore and had arrived after it. That passed the test. A model that reviewed it
found two ways in which it erased a text that both ends had kept, so it was undone.

- The contact states a lifetime that has ended before the text, because it has not fetched that end yet. Only the lost store knew of that. `restored_setter_keeps_a_text_from_between_two_lifetimes` failed with the attempt.
- A fast clock has dated the text after the change. Storing its round would correct that.

It also let a contact give its own texts a lifetime afterwards.

**Not built.** The writer could name each text that it has given a lifetime. That needs a new field in the payload, and has the last drawback too.

**Test.** `text_that_has_missed_a_change_disappears_at_its_restored_setter` is expected to fail.
