# S401, W417, W418, S414: the page's account of held texts and members was false

**Found** by models that used the page of 0.4.0 in Chromium.

| symptom | fix |
|---|---|
| A held text "reached nobody" although members showed it, and the footer blamed a revoked or blocked contact. | A text that needs a release "may have arrived before". The footer counts those apart, and the list marks their conversations. |
| Nothing released a held text but the next invitation. | **Send now** does, after a confirmation that states the audience. |
| The dialog of leaving said nothing of queued texts, or of telling the owner. | It says both. |
| Adding a member that had declined did nothing visible, and made a read-only one a writer. | It is offered as "Invite again", and keeps its role. |
| A group text from a changed key had no warning. | It has one. |

**Cause.** The page knew one kind of hold, and treated every name as a new writer.

**Tests.** In `groups.test.js`: "a text that a departure holds…", "a declined invitation leaves the list…" and "a text whose writer has
a changed key…", which modifies the client's response. In `outcomes.test.js`: "a restored client shows where its held messages are…".

**Cost.** The page loads the whole outbox whenever the number of messages that need a release changes.
