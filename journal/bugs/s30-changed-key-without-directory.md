# S30: a changed key needed no approval while the directory was discarded

**Found by** a model that tested the programs as separate processes.

**How it showed.** An offline client discarded its damaged `directory.bin`. A contact with a changed key was then shown as merely
unverified, the API accepted a text for it, and the text left once the client was online.

**Cause.** The earlier keys of a name were looked up only in the directory. The repair of L17 made an empty directory possible.

**Fix.** If the directory lacks a contact, the stored contacts supply its namesakes. Blocking uses the same lookup.

**Test.** `changed_key_needs_approval_while_the_directory_is_discarded`.

**Cost.** Until the download ends, a request that shows contacts reads all stored ones.
