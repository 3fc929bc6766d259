# L75: the remedy for damage could undo later commits

**Found by** a model that read the code. Another reproduced the unmirrored write in a test of the file. It was not shown on processes.

**How it would show.** A power loss leaves the last commit only in `messages.redb`, and a page of that file is damaged. The client keeps
storing mail. When it meets the damage, the manual's remedy copies the mirror over the store, and all of that mail is gone.

**Cause.** A mirror that differs from a damaged database is kept, since it may be the only intact copy. It then got no writes, and the
database did.

**Fix.** Such a database is only read. A write fails with an error that names the remedy.

**Test.** `damaged_database_accepts_no_write_that_its_mirror_lacks`.

**Cost.** The client sends only dummies until the user copies the mirror, or removes it.
