# S563: a dialog kept a disappeared text

**Found** by a model that tested the page's fixes in Chromium.

**How it showed.** The forwarding dialog kept a text that had disappeared.

**Cause.** No refresh closed it.

**Fix.** One does.

**Test.** `outcomes.test.js`.

**Cost.** None.
