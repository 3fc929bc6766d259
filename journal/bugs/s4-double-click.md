# S4: a double-click sent a text to the wrong person, or too early

**Found by** a model, in Chromium. A double-click on a search result opened another conversation with the editor focused. One on Unblock sent
the draft, and one on a recipient removed two. With a suspended client, text entered the previous conversation.

**Cause.** The first click replaced the button under the pointer. The previous conversation stayed editable until the client answered.

**Fix.** The page ignores the second and later clicks of a series on every button. A conversation is inert while another one is opening.

A model that tested the fix found the same mistake in the search: with 3,000 stored texts, typing a name and pressing Enter twice opened the
first entry of the previous list. Another found it in the dialog that adds a recipient. Both lists are now inert until they match their query.

**Tests.** Those of double-clicks, the slow search and the suspended client in `composing.test.js`.

**Cost.** Quickly repeated clicks on one button, such as "Show earlier messages", count once.
