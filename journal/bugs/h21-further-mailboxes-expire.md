# The further mailboxes of an admitted client expired

**Found by.** A model that tested the released programs as separate processes.

**How it showed.** A client whose first run had admitted only one of its 3 mailboxes could never add the others.

**Cause.** The ledger checked the expiry of the invitation for each mailbox.

**Fix.** The expiry does not apply once a mailbox with the same invitation and transport keys is admitted.

**Tests.** `further_mailbox_of_an_admitted_client_is_accepted_after_the_invitation_expires`.

**Cost.** An expired admission causes one pass over the directory.
