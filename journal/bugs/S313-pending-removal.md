# S313, S405, S412: a removal after a restart or a lower retention

**Found** by seed 1345 of the groups' model, and by models that tested release 0.4.0.

| symptom | cause | fix |
|---|---|---|
| A removal that a restart had lost was not pending. | A later epoch cleared a flag, which the rollback did not set again. | It is derived from the row by which each writer of an earlier key has the removal. |
| After the retention was lowered, a removed member read later texts. | The epoch outlasted the snapshot of the removal. | An epoch ends once its first line has expired, and the owner renews by the current retention. |
| A late member accepted a removed writer's new texts. | It compared rows of two lineages. | Reader and writer take the first row of any later lineage from the certified epoch. |

**Tests.** The model fails without `ReopenRemovalAfterRollback`, `StopAtExpiredStart` or `LowerExclusionRow`. Its check of removed writers had the same mistake as the
reader. `removal_is_pending_again_after_a_restart_has_lost_it_and_a_later_addition`.

**Cost.** After the retention is lowered, texts wait until the owner is online.
