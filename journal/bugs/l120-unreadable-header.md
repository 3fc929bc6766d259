# L120: a transient read error left the store writable without its mirror

**Found by** a model that read the code. Another reproduced the unmirrored write in a test of the file. It was not shown on processes.

**How it would show.** Both headers are unreadable when the client starts, and the database's is readable a moment later. All commits of that
run reach only the database. After damage to it, the manual's remedy copies the outdated mirror over them.

**Cause.** Without a usable header, the opening went on with the database alone, and relied on its second read to fail too.

**Fix.** The opening fails with the error of the first read.

**Elsewhere.** The key file runs without its mirror only if that is empty or erased. So does a database whose mirror cannot be rebuilt.
An outdated mirror remains in that case only if both its truncation and its removal fail, while the database stays writable.

**Test.** `transient_read_error_of_both_headers_allows_no_write_that_the_mirror_lacks` failed before.

**Cost.** That start must be repeated.
