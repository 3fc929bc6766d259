# W70: a follower of the inbox missed messages after a restore

**Found by** a model that read the code.

**How it showed.** A script that kept its `start_index` across a restore got none of the first new messages.

**Cause.** The restored client used the indices again that the original had given out after the backup.

**Fix.** A restore raises the next index to the Unix time in milliseconds, which exceeds those of the original and of earlier restores.

**Test.** `follower_of_the_original_gets_the_first_message_after_a_restore`.

**Cost.** Indices have 13 digits after a restore. A plain copy of the directory cannot be detected, and still repeats them.
