# W39: a deletion on the page kept the text that was being sent

**Found by** a model that tested the page in Chromium.

**How it showed.** The user clicked Send and then Delete while the client was slow to answer. The message appeared behind the dialog,
which said that queued messages are not sent. It stayed in the outbox, and arrived.

**Cause.** A deletion ends at the position that the page knew when the dialog opened, so that mail which arrives meanwhile is kept. The
pending text had a later position.

**Fix.** The dialog opens once the page shows the result of every earlier Send.

**Test.** "a deletion includes the text whose sending a suspended client has delayed" in `composing.test.js`.

**Cost.** While a suspended client delays a text, the dialog waits too.
