# W793: `inbox --wait-count` printed erased texts

**Found** by a model that tested the client on processes. Texts that disappeared or were deleted during the wait were counted and printed.

**Cause.** The command kept each message from the moment that it first listed it.

**Fix.** The wait only counts. The output is one new listing, and the wait goes on if that is too short. This replaces two special cases, for `--mark-read` and for files.

**Test.** `waiting_listing_neither_prints_nor_counts_a_text_that_was_deleted_meanwhile`.

**Cost.** A wait lists the inbox twice.
