# S726: a receipt overtook the lifetime of its text

**Found** by a model that checked its record of requests against the promises, on real processes.

**How it showed.** A writer kept its text for good if it fetched the receipt before the notice of that text's lifetime.

**Cause.** It decides at the receipt, whose cell stated only the current setting, or none if it was full.

**Fix.** A receipt leaves only together with the current setting and the earlier ones whose notices can lack their receipts.

**Test.** `receipt_in_a_full_cell_does_not_overtake_the_lifetime_of_its_text`.

**Review.** Another model found no dependence on mail and no overflow. It noted that the first version stated all 16 earlier settings for good, which kept receipts
out of full cells (`receipt_fits_beside_a_full_chunk_after_many_confirmed_changes`).

**Cost.** About 8 bytes per unconfirmed change in a cell with receipts. With over about 6 of them, receipts do not fit beside a full chunk until the notices are confirmed.
