# S500, H508: groups with many epochs

**Found** by two models that tested release 0.4.0. After 64 epochs, a former writer dropped every snapshot, and so missed texts and removals. After eight
changes in a row, a removal waited until every member had a snapshot.

**Cause.** Its exclusion was the 65th epoch of a snapshot, which was trimmed only by bytes. The limit of undelivered epochs also applied to removals.

**Fix.** A snapshot omits its oldest keys by both limits, never an exclusion, and states that. The limit of undelivered epochs follows the room of a snapshot, and
no removal waits for it.

**Tests.** `former_writer_applies_its_snapshots_after_any_number_of_epochs`, `snapshot_of_the_largest_group_has_every_undelivered_epoch_and_two_further_removals`.

**Cost.** With 50 writers, an addition waits after six undelivered epochs instead of eight. In the largest group, a third removal beyond that displaces a key of
the members that have had none of those snapshots. They get the notice of loss.
