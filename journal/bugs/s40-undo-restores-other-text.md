# S40: undo put another conversation's text into the editor

**Found by** a model, in Chromium. After a conversation was deleted, Ctrl+Z in the next one restored its text, and stored it as that contact's draft.

**Cause.** All conversations share one `textarea`, whose undo history survives an assignment of its value.

**Fix.** The page replaces the element whenever it sets the text itself: at another conversation, a send, or a change by another tab.

**Test.** The browser test "undo restores no text of another or a deleted conversation" failed before.

**A regression.** Another model found that a draft with carriage returns replaced the element at every refresh, and lost the selection.
The comparison now normalizes them ("a draft with carriage returns keeps the editor's selection").

**Cost.** Undo no longer reaches back beyond those events.
