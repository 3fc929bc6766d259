# S406: Enter forwarded a text to a group, or published a private note

**Found** by a model that used the page of 0.4.0 in Chromium.

**Cause.** Each group in the forwarding dialog was a submit button, so Enter on its checkbox chose the first. A search listed groups
and the announcements before people, and the editor of an announcement looked and acted like a private one.

**Fix.** The dialog shows an excerpt, a click only selects the recipient, and a separate button with its name forwards. People come
first in every search. An announcement has its own editor, and a confirmation that Enter declines. No other dialog sends by Enter.

**Tests.** In `groups.test.js`: "an editor forwards a received message to the group, and Enter alone forwards nothing", "an announcer
is warned…" and "a search lists people before groups…".

**Cost.** One more click for a forward and for an announcement.
