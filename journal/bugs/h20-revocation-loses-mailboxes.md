# A large revocation stopped the rounds for good

**Found by.** A model that tested the released programs as separate processes.

**How it showed.** One order revoked 6 of 14 servers, and no round committed again.

**Cause.** The ledger required only 3t + 1 remaining members, but the mailboxes need more holders than that.

**Fix.** A revocation that would leave too few holders is refused until the next commit has reshared the mailboxes.

**Tests.** `revocation_waits_for_a_commit_if_too_few_holders_of_the_mailboxes_would_remain`.

**Cost.** A revocation of over about a fifth of the servers takes more than one round.

**Rejected or failed.** The first version kept a margin of 5%, and counted inactive members towards 3t + 1. A model that tested it
stopped the rounds with two crashes beside the revocation. The margin is now 20%, and only active members count.
