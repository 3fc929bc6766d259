# W4: drafts were overwritten, repeated, or sent to too few people

**Found by** a model, in Chromium. `composing.test.js` has a test for each row, and each failed on 0.2.0.

| how it showed | cause | fix |
|---|---|---|
| A tab overwrote another tab's draft. | Each save replaced the stored text. | A save names the text that it replaces. After a conflict the editor has both versions, and says so. |
| A sent draft could be sent again from another tab. | Drafts were read only when a conversation opened. | Each refresh reads it, and the client queues a draft only while it stores it. |
| A draft lost its further recipients. | Only the editor had them. | They are stored with the draft. |
| Cancel stopped one of three copies. | Copies were unrelated messages. | The outbox names the copies. The dialog lists their recipients, and the page reports each that may still arrive. |
| An oversized draft blocked all sending. | Saving stopped at the first error. | Each draft has its own error. |
| A draft for a blocked or revoked contact was hidden. | The editor was hidden. | It stays while it has a text, with Send disabled. |
| "The draft is not saved" replaced the warning about an unanswered send. | They shared an element. | Each has its own. |
| The conversation jumped back after a restart of the client. | It was positioned as if newly opened. | Its scroll position is restored. |

**Cost.** One more local request per second while a conversation is open.
