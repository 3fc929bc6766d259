# L91: a client kept the readings of a superseded restart

**Found by** a model that read the code, and shown by another on processes.

**How it showed.** A recipient followed a restart that rolled its message back and reset the mailboxes. A second restart with a later base
superseded it, and kept the message. The recipient did not read it, and a sender that has seen only the second restart has no cause to resend.

**Cause.** The client forgot only the rows beyond the second restart's count. Its snapshot kept the first restart's reset, so it ignored each
later reading as outdated. Without a reset, it took the rows that both restarts had used for read.

**Fix.** The client stores the list of restarts. If a new list omits the latest ones, it forgets all rows and readings from the first of those on.

**Test.** `message_that_only_a_superseded_restart_has_rolled_back_is_read` failed before. The second model's script, with 16 servers, now passes.

**Cost.** The client polls the cells between the two bases again, and drops those that it has read. Cells in rows that only the superseded restart
voided or discarded stay counted as expired, and wait for their sender's timeout.
