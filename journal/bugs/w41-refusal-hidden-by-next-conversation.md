# W41: the page hid the refusal of a text

**Found by** a model, in Chromium. The user pressed Send and selected another conversation before a slow client had refused the text.

**Cause.** The selection was queued behind the send, and cleared its error.

**Fix.** A conversation stays open if a send that was in progress at the selection fails. The Back button had the same mistake.

**Test.** The browser test "a refusal stays visible although the user has selected another conversation meanwhile" failed before.
