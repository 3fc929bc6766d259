# S562: a file was sent after Cancel

**Found** by a model that tested the page's fixes in Chromium.

**How it showed.** A file was sent after Cancel, without a word.

**Cause.** Nothing checked the dialog after a wait.

**Fix.** No request starts after Cancel, and one that had started is reported.

**Test.** `outcomes.test.js`.

**Cost.** None.
