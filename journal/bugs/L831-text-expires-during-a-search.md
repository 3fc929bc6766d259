# L831: a writer forgot a rejected text during its search

**Found** by a model that read the code for [S830](S830-copies-of-disappeared-texts.md). A text was submitted in the round of its writer's removal, and rejected. The writer was added again, and returned after the expiry of that cell.
The text stayed `delivered`.

**Cause.** The text waited for the search for its cell, but the same reading forgot it as expired.

**Fix.** No text is forgotten while a search or a refetch is unfinished.

**Test.** `writer_forgets_no_expired_text_until_its_search_has_finished` fails without `KeepSearchedText`.

**Cost.** None.
