# S312: a repeated announcement showed a pinned key

**Found** by a model that read the code.

**Cause.** Replacing a pinned key after a restart failed every unresolved submission, also an announcement, whose repetition is public.

**Fix.** Only the cells to that contact fail.

**Test.** `replacement_of_a_pinned_key_repeats_no_cell_to_another_peer`.
