# S721: a cleared draft stayed readable

**Found** by models that read the code and tested the programs. It was a lead.

**How it showed.** An unlocked device could reveal a cleared draft, and each earlier version of a draft, until the conversation's next deletion.

**Cause.** The database keeps old records in its free pages, and they were under the conversation's key.

**Fix.** Each draft has its own key, which every change erases. A draft of an earlier release moves to it.

**Tests.** `cleared_replaced_or_sent_draft_is_unreadable_and_keeps_the_conversation`, `draft_of_an_earlier_release_outlasts_a_deletion_and_is_unreadable_once_cleared`.

**Cost.** One more synchronous write per saved draft, and one more key per conversation that has had one. The keys' identifiers limit a store to 64 people per
identifier of the ledger, each of whom needs a restart of the network.
