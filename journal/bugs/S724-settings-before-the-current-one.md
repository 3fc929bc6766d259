# S724, S726 and S733: a text missed a lifetime that was no longer the current one

**Found** by a model that checked its record of requests against the promises, on real processes.

| id | how it showed | cause | fix |
|---|---|---|---|
| S724 | A contact's text from between two offline changes never disappeared. | Only the last change had its time confirmed, and only the current setting travelled with that flag. | Every change is confirmed. The first unsent message with an earlier one is sealed again with the flag, which also serves groups. |
| S726 | A writer kept its text for good if it fetched the receipt before the notice of that text's lifetime. | It decides at the receipt, whose cell stated only the current setting, or none if it was full. | A receipt leaves only together with the current setting and the earlier ones whose notices can lack their receipts. |
| S733 | A text that an announcer read during its own announcement missed a lifetime. | Settings were dated only in a round that could carry other mail. | Each round dates them. |

**Tests.** `text_between_two_offline_changes_has_the_first_lifetime_at_both_ends`, `group_text_between_two_offline_changes_has_the_first_lifetime`,
`receipt_in_a_full_cell_does_not_overtake_the_lifetime_of_its_text`.

**Review.** Another model found no dependence on mail and no overflow. It noted that the first version stated all 16 earlier settings for good, which kept receipts
out of full cells (`receipt_fits_beside_a_full_chunk_after_many_confirmed_changes`).

**Cost.** About 8 bytes per unconfirmed change in a cell with receipts. With over about 6 of them, receipts do not fit beside a full chunk until the notices are confirmed.
