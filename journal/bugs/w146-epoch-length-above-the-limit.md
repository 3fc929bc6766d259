# W146: `set-parameters` signed an epoch length that the ledger refuses

**Found by** a model that tested the organizer's tools.

**Cause.** The ledger refuses `epoch_rounds` of 2^32 or more, but the organizer's tool had no upper bound, and later orders repeat the value.

**Fix.** The tool refuses it too.

**Test.** `epoch_length_that_the_ledger_refuses_is_not_signed` failed before.
