# S20: removing the directory released held mail

**Found by** a model that read the code, and shown on processes by another. After `directory.bin` was truncated or removed beside a
running client, held mail left for a revoked device.

**Cause.** The synchronizer remembered the file's counts, and reported it as complete. The worker opened the file in every round, and
found no revocation in it.

**Fix.** The synchronizer reads the counts in every round, and downloads what is missing. The worker takes mail only from a
directory that has at least the counts that the synchronizer has seen. That also covers an older copy of the file, and a replaced
device whose successor is missing.

**Test.** `held_mail_stays_held_and_other_mail_leaves_after_the_directory_is_removed`.

**Cost.** A second reading of the index per round.
