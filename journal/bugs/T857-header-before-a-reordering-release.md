# T857: the message model forbade a necessary wait after a release

**Found** by seed 1000158 of `generate_with_moves`, which violated `NotWithheld`. The model was wrong.

**How it showed.** A text left with a header that named an unsaved one. A move held both, and the user released them in the other order. The recipient had only the old cells, and withheld the text.

**No client can show it then.** The recipient has the same cells as without that move, in which case the named text is resent and must be shown first. The new header ends the wait.

**Cause.** The model accepted a header that a deletion had retracted, but none that a hold had.

**Fix.** It accepts that only if the text that preceded the newest fetched header is unshown, and now follows. The other conditions of `NotWithheld` still apply.

**Review.** Another model accepted the argument. It found that a first version accepted any earlier held text, so the model now records the predecessor of each cell.
It then asked about a saved text whose predecessor alone is held, which cannot exist, since a text is saved only together with its predecessors. A cancelled text is not among the recorded ones.

**Test.** `text_waits_with_its_old_header_after_a_release_has_reordered_it`. Each removed rule is still detected.
