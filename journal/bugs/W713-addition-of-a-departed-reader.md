# W713: `group add` did not invite a read-only member that had left

**Found** by a model that tested on processes. The owner had not read the departure yet. The command succeeded, and the member was removed.

**Cause.** Since [W532](W532-after-the-audiences.md), no change of a role repeated the invitation. The default role of `group add` is that of a writer.

**Fix.** An addition as a writer always repeats it. Making a writer read-only still does not.

**Test.** `addition_as_a_writer_invites_a_read_only_member_that_has_left`.

**Cost.** A read-only member that leaves while it is made a writer is invited again, and must decline.
