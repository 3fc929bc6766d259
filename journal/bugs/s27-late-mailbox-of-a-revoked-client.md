# S27: a revoked device could add a further mailbox

**Found by** a model that read the code. It was not shown on real processes.

**Cause.** `revoke-online` names only the mailboxes that have joined. The others of the same invitation could join afterwards.

**Fix.** The ledger refuses a new mailbox that has the invitation key and the name of a revoked one.

**Test.** `further_mailbox_of_a_revoked_client_is_refused`.

**Limit.** A mailbox that joins in the seconds between the command's query and its order stays admitted, until the command is repeated.
