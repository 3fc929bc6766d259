# W838: a promotion beyond the limit of writers succeeded without an effect

**Found** by a model that read the code. With 50 writers, **Let write** and `group add` left a member read-only, and reported success.

**Cause.** The request fell back to read-only, like that for a new member.

**Fix.** It is refused for a present member, with the limit. `--read-only` still repeats that member's invitation.

**Test.** `promotion_beyond_the_limit_of_writers_is_refused` failed before.

**Cost.** None.
