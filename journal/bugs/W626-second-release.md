# A text that was released twice caused a wrong missing count

**Found** by seed 200469 of the message model, once that checked the order of released texts again.

**Cause.** The first release gave the text a new identifier and time. The second kept that identifier, with the time of writing. A recipient orders by
both, so it did not recognize a late message of the sender's earlier copy as late.

**Fix.** A hold stores the time with the identifier.

**Test.** `text_that_is_released_twice_keeps_the_time_of_its_identifier`.

**Cost.** None.
