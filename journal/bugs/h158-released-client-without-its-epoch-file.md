# H158: an upgraded client without its epoch file refuses a lowered threshold

**Found by** the model that fixed the rest of [L97](l97-superseded-reset-of-a-release.md), in one run on processes.

**How it showed.** A client followed a restart of 0.2.0 that lowered t from 3 to 2, and lost its `epoch.bin` before its first run after the upgrade. It did not connect, and its
status said `privacy threshold is 2, below the required 3`.

**Cause.** Release 0.2.0 wrote no [`threshold.bin`](h10-valid-epochs.md), so the bound of the invitation applies again.

**Still open.** No fix was built. Neither file is left to show which threshold the client had accepted, and accepting any would weaken the invitation's bound on t.

**Test.** `released_client_without_its_epoch_file_accepts_the_lowered_threshold` is expected to fail.
