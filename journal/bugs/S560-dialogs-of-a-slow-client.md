# S560: one confirmation forwarded two texts

**Found** by a model that tested the page's fixes in Chromium.

**How it showed.** With a slow client, one confirmation forwarded two texts.

**Cause.** Two callers awaited one dialog.

**Fix.** A later call of any dialog declines the earlier one.

**Test.** `outcomes.test.js`.

**Elsewhere.** The report of a deleted conversation also named messages that had been delivered long before. It now names only the undelivered ones.

**Cost.** None.
