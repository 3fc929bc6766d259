# S732: a shown group text outlasted its lifetime while its client was offline

**Found** by a model that checked its record of requests. A member that was catching up showed a text with its probable lifetime, and was then stopped.

**Cause.** The [fix of S628](S622-missed-lifetimes.md) recorded the showing, but started the timer only once no unread cell could change it.

**Fix.** The showing starts the timer with the lifetime that it states. A setting that is read before the end still replaces or removes it.

**Test.** `shown_group_text_has_its_probable_lifetime_until_an_unread_cell_changes_that`.

**Cost.** If an unread cell had ended that lifetime, and is read only after the expiry, this member has lost a text that it has seen with that timer.
