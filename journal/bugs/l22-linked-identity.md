# A passphrase change zeroed a linked copy of the identity

**Found.** A model that tested the programs found that `client passphrase` destroyed a hard-linked copy of `identity.key`, or
the target of a symbolic link.

**Cause.** The old inode was overwritten although another name referred to it.

**Fix.** A symbolic link is followed, and its target is replaced. A file with other hard links keeps its content, and the
command says so.

**Tests.** `passphrase_change_keeps_a_hard_linked_copy_and_follows_a_symbolic_link`.

**Cost.** The target of a symbolic link must be named `identity.key`.
