# L601: a large snapshot dropped an exclusion

**Found** by a model that read `Notice::into_bytes`. It suspected that exclusions are trimmed first. They are trimmed last, but the exclusion of a writer
that may only read is an epoch with a key, and was dropped with that key. If the writer could write again by then, its rejected text stayed `delivered`.

**Fix.** Such an epoch loses only its key.

**Test.** `snapshot_that_omits_the_key_of_an_exclusion_still_states_that`.

**Elsewhere.** A writer that had left got no snapshot although its reply showed that it lacked an exclusion (seed 60538). A writer that a confirmation had omitted got no exclusion if it was
added again at once. Both get it now.

**Cost.** Such a snapshot has room for fewer keys.
