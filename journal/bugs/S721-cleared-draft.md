# S721 and W722: drafts

**Found** by models that read the code and tested the programs. Both were leads.

| id | how it showed | cause | fix |
|---|---|---|---|
| S721 | An unlocked device could reveal a cleared draft, and each earlier version of a draft, until the conversation's next deletion. | The database keeps old records in its free pages, and they were under the conversation's key. | Each draft has its own key, which every change erases. A draft of an earlier release moves to it. |
| W722 | `send --file` without a caption removed the further recipients of a draft without a text. | The empty caption equalled the empty draft. | Only a message that is sent as the draft does that. |

**Tests.** `cleared_replaced_or_sent_draft_is_unreadable_and_keeps_the_conversation`, `draft_of_an_earlier_release_outlasts_a_deletion_and_is_unreadable_once_cleared`,
`file_without_a_caption_keeps_the_further_recipients_unless_it_is_the_draft`.

**Cost.** One more synchronous write per saved draft, and one more key per conversation that has had one. The keys' identifiers limit a store to 64 people per
identifier of the ledger, each of whom needs a restart of the network.
