# L851: a text from just after `disappear off` was erased

**Found** in one run of a model that tested the programs, and confirmed by a directed test. The writer had fetched neither change.

**Cause.** A setting states only its second, and counted from the end of that. This protects earlier texts from a new lifetime, but prolonged an ended one by up to a second.

**Fix.** Within that second both settings are possible, so a text gets the longer lifetime. Groups use the same rule.

**Test.** `text_in_the_second_of_the_end_of_a_lifetime_stays` failed without the fix. In it both ends erased the text, and in that run only the recipient.

**Review.** Another model read the change, and found no fault.

**Cost.** Such a text from less than a second before the change can stay.
