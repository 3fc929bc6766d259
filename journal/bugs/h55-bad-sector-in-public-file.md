# H55: a bad sector in a public file stopped a client for good

**Found by** a model that tested the programs as separate processes.

**How it showed.** Reads of `epoch.bin` or `directory.bin` failed with EIO. The client retried for ever, also after restarts, and
neither sent nor read mail.

**Cause.** Only a wrong checksum counted as damage, and only damaged files are downloaded again.

**Fix.** EIO from a read of these files and of `bootstrap.bin` is damage. Other errors, such as a lack of descriptors, are still retried.
A first version compared the error number, which the real disk drops. Its test passed, and only the rerun of the case showed that.

**Test.** `public_file_with_a_bad_sector_is_discarded`.

**Cost.** A transient EIO discards the file too. For `bootstrap.bin`, that forgets the servers that `client add-server` has added.
