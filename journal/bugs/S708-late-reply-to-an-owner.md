# S708: a newcomer read a text from before its addition

**Found** by a model that read the code, and shown by a directed test in which the owner is paused for two rounds.

**Cause.** An epoch had the round of the owner's fetch as its number, and an audience includes the epochs before its writer's latest reading. A late reply thus dated an addition before an earlier text.

**Fix.** The owner numbers an epoch by the round in which it applies the reply, but at most three after the fetch, so that a wrong clock has no lasting effect.

**Test.** `addition_after_a_late_reply_to_the_owner_is_not_in_the_audience_of_an_earlier_text` failed before.

**Cost.** None.
