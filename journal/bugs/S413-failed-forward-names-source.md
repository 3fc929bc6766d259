# S413: a failed forward sent the source's name

**Found** by a model that read the code, and shown on processes with a file's caption of 65,530 bytes.

**Cause.** The note about the file made the text exceed the limit, and the line with the source had already been queued in a transaction of its own.

**Fix.** The line, the text and the note are joined only as far as they fit, and all messages are queued in one transaction.

**Test.** `forward_of_the_longest_caption_queues_all_of_its_pieces`.

**Cost.** Such a forward has three messages.
