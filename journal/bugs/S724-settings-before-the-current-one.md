# S724 and S726: a text missed a lifetime that was no longer the current one

**Found** by a model that checked its record of requests against the promises, on real processes.

| id | how it showed | cause | fix |
|---|---|---|---|
| S724 | A contact's text from between two offline changes never disappeared. | Only the last change had its time confirmed, and only the current setting travelled with that flag. | Every change is confirmed. The first unsent message with an earlier one is sealed again with the flag, which also serves groups. |
| S726 | A writer kept its text for good if it fetched the receipt before the notice of that text's lifetime. | It decides at the receipt, whose cell stated only the current setting, or none if it was full. | A receipt leaves only together with the current setting and the up to 16 earlier ones. |

**Tests.** `text_between_two_offline_changes_has_the_first_lifetime_at_both_ends`, `group_text_between_two_offline_changes_has_the_first_lifetime`,
`receipt_in_a_full_cell_does_not_overtake_the_lifetime_of_its_text`.

**Cost.** About 8 bytes per earlier setting in a cell with receipts. After more than about 6 changes, receipts no longer fit beside a full chunk, and wait for the
end of a long text or a file. A contact's new device learns the earlier settings that its conversation has inherited.
