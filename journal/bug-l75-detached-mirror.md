# L75: the remedy for damage could undo later commits

**Found by** a model that read the code. Another reproduced it in a test.

**How it showed.** A power loss left the last commit only in `messages.redb`, and a page of that file was damaged. The client kept storing
mail. When it met the damage, the manual's remedy copied the mirror over the store, and all of that mail was gone.

**Cause.** A mirror that differs from a damaged database is kept, since it may be the only intact copy. It then got no writes, and the
database did.

**Fix.** Such a database is only read. A write fails with an error that names the remedy.

**Test.** `remedy_for_damage_undoes_no_commit_although_the_mirror_was_detached`.

**Cost.** The client sends only dummies until the user copies the mirror, or removes it.
