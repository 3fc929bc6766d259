# Deleting a conversation kept the messages with an earlier device

**Found.** A model that tested 0.4.0 found them with `search` after the deletion.

**Cause.** The deletion covered only the latest identifier of the name.

**Fix.** It covers the same identifiers as a block, in one transaction.

**Tests.** `lifetime_and_deletion_of_a_conversation_cover_both_devices_of_a_contact`.

**Cost.** The API's deletion erases more than before.
