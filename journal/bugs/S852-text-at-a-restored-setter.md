# S852: a disappeared text stayed at its restored recipient

**Found** in one run of a model that tested the programs, whose history was not kept. A directed test showed the same result.

**How it showed.** A user set a lifetime after a backup, and the contact wrote a text before it had fetched that. The text disappeared at both ends. The restored client read it again, and kept it.

**Cause.** The text does not carry that setting. The restored client learned it from the contact's next cell, and a setting reached no direct text that had already arrived.

**Fix.** It reaches those that were written before a restore and have arrived after it, until the timeout of the backup's secret. The timer starts at their next showing.

**Test.** `text_that_has_missed_a_change_disappears_at_its_restored_setter` failed without the fix. It also checks both bounds.

**Cost.** For one to two retention periods, a contact with a modified client can give those of its own texts a lifetime afterwards. A text that is written after the restore,
by a contact that has not fetched the lost change either, still stays if it arrives before that setting. Covering it would give every contact that power over all new texts.
