# L836: a restored owner exceeded the limit of writers

**Found** by a model that tested on processes. The backup had 49 writers, the original added one, and the restored owner added another before it had read its snapshots. Every member dropped the snapshots with 51 writers,
so it missed texts without a notice, and went on using a key that a removed member had.

**Cause.** The limits were checked only at the request, against the list of the backup.

**Fix.** Each epoch applies them too: a further writer is read-only, and a further member is omitted. The client logs a warning, and `group show` has the result. A request that does not enlarge an excess is no longer refused.

| rejected | reason |
|---|---|
| Refusing additions until the snapshots are read | It stops `group add` on every restored client that is not running, and a late snapshot would still exceed the limit. |
| Letting members accept longer lists | A snapshot has no room for them. |

**Test.** `addition_of_a_restored_owner_that_no_longer_fits_exceeds_no_limit` failed before.

The finder's script passes.

**Cost.** Such a request applies only in part.

**Review.** Another model read the change, and found no fault.
