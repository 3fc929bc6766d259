# S707: a returning writer missed a removal in an added mailbox

**Found** by a model that read the code, and shown by a directed test with a slow directory. A removed member had the key of a text that was queued after its removal was delivered.

**Cause.** The organizer had added mailboxes during the writer's absence, and the owner had addressed one. The writer learns of those from its directory, and took the reply for its first mailbox for all of its mail.

**Fix.** A member's text waits until its directory has the length that a verified reply states, and until each of its mailboxes there is read.

**Test.** `returning_writer_reads_the_mailboxes_that_were_added_meanwhile_before_it_writes` failed before, and with only the second condition.

**Elsewhere.** A model that read the code saw that a restored owner missed its original's snapshot in the same way, and so undid a removal without a confirmation. It now waits too
(`restored_owner_reads_the_mailboxes_that_were_added_since_its_backup_before_it_writes`).

**Cost.** After an absence, a text waits for the directory's new pages.
