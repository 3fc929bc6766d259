# L75: the remedy for damage could undo later commits

**Found by** a model that read the code. Another reproduced the unmirrored write in a test of the file. It was not shown on processes.

**How it would show.** A power loss leaves the last commit only in `messages.redb`, and a page of that file is damaged. The client keeps
storing mail. When it meets the damage, the manual's remedy copies the mirror over the store, and all of that mail is gone.

**Cause.** A mirror that differs from a damaged database is kept, since it may be the only intact copy. It then got no writes, and the
database did.

**Fix.** Such a database is only read. A write fails with an error that names the remedy.

**Test.** `damaged_database_accepts_no_write_that_its_mirror_lacks`.

**Cost.** The client sends only dummies until the user copies the mirror, or removes it.

## An intact mirror was overwritten

**Found by** a model that tested the fix, on processes. If the damaged page held no record, the database passed the verification, and the
mirror was rebuilt from it. Every write then failed, and the remedy no longer helped.

**Fix.** The verification also tries a commit in memory.

**Test.** `intact_mirror_is_not_rebuilt_from_a_database_that_cannot_commit`. Without the fix it fails only with
`--config profile.dev.package.redb.debug-assertions=false`, because the debug assertions reject the page at the opening.
