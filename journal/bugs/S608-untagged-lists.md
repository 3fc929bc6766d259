# S608, S609: what the fixes of L531 and W305 disclose or allow

**Open. Found** by models that reviewed those fixes.

| id | symptom | cause | attempts |
|---|---|---|---|
| S608 | After an owner's restore from a backup of release 0.4.0 and its confirmation, a member with a changed client can make it remove the others, each once. | The lists of that release have no tag. | Ignoring them let a removed member read the owner's texts, and stopped the writers for good. Not tried: asking the user about each reported removal. |
| S609 | A newcomer learns the time of a writer's last text under the old key, also if that preceded its addition. | Only the owner and the newcomer know the time of the addition, so the newcomer compares them. | Not tried: a snapshot could state each recent addition's time to the writers. The owner's report alone misses the texts that it never reads. |

**Tests.** `member_cannot_remove_another_after_a_restore_from_release_0_4_0` and `newcomer_learns_no_time_of_a_text_from_before_its_addition` are expected to fail.
