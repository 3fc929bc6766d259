# W715: a writer that had left never learned that its text was rejected

**Found** by the groups' model (seed 332010). The writer could not decrypt its removal, and left. Its replies expired while the owner was away, so the text stayed `delivered`.

**Cause.** Only a member that had joined repeated a reply that could have expired.

**Fix.** A writer that has left repeats it too, once in each retention period, until it has the notice of its removal.

**Test.** `writer_that_has_left_repeats_its_reply_until_it_has_the_notice_of_its_removal`.

**Cost.** If the owner never answers, one cell in its receipt slot per retention period, until which the status asks the user to stay online.
