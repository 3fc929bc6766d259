# S895: a crash left a copy of a linked `identity.key` beside the link's target

**Found by** a model that read the fix of [S798](S798-linked-server-identity.md), so no release has it.

**Cause.** The rewrite puts its temporary file beside the target, and the next start erased only those in the server's directory.

**Fix.** It also erases the temporary files of each link's target. So do the client and the organizer, for the files whose copies they erase.

**Test.** `temporary_file_beside_the_target_of_a_link_is_overwritten`.
