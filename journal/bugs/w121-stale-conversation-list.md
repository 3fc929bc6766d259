# W121: on a full disk, the page's list of conversations went stale

**Found by** a model that read the code. Another confirmed it in Chromium, with a mock response for the failing request.

**Cause.** While the open conversation has unread messages, each refresh marks them as read. Its error ended the refresh before the list was drawn.

**Fix.** The list is drawn whatever the open conversation's refresh does. The other write of a refresh, that of drafts, already kept its errors.

**Test.** The browser test "the list of conversations is current although marking messages as read fails" failed before.

**Cost.** None.
