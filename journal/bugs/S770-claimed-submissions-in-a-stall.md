# S770: in a stall, one Byzantine member keeps a client's link keys

**Found by** a model that read the rule of [S438](S438-epoch-keys-never-erased.md). It is not fixed.

**Cause.** One honest member's graded share can deliver a saved submission from 50 servers on, and 11 - t from 25. Members forward those shares only after a commit has omitted it. Until
3 commits have followed its epoch, a key holder cannot check the claim of a pending submission, and keeps the client's link key. While rounds commit, that takes 7 members.

**Not built.** Members could forward whole graded shares in every eighth round of a stall, and key holders keep only the keys of those that they can open. That multiplies the batches by 2 to 7 when
the backlog is largest. A member with too many shares for one batch may only claim them, so the rule would either lose its saved submissions or keep this bug.

**Test.** `stall_keeps_no_link_key_for_the_unproven_claim_of_one_member` is expected to fail.
