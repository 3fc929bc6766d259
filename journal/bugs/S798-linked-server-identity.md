# S798: a server wrote its key in place of a symbolic link

**Found** by a model that tested the operator's tools on processes. A founder kept `identity.key` on another volume. The first rewrite of its bootstrap list put the long-term key
into the data directory, and left the target outdated. `set-address` did the same in 0.4.0.

**Cause.** The atomic replacement renamed over the link, as the client's did in [L22](l22-linked-identity.md).

**Fix.** The server's identity and the organizer's records replace the link's target. Other files still replace a link, so that none overwrites another program's file.

**Test.** `linked_identity_and_registry_are_rewritten_at_their_targets`.

**Cost.** If the target's directory is read-only, the server warns, and keeps its old bootstrap list.
