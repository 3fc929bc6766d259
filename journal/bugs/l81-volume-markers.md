# L81: a server could abandon an unmounted volume

**Found by** a model that read the fix of [L50](l50-unmounted-volume.md). Unit tests confirmed both ways.

| trigger | cause | fix |
|---|---|---|
| The unmount removes the mount point, as an automounter does. | An absent directory counted as deleted data. | It counts as not mounted. Nobody can remove a directory while it is a mount point. |
| The unmount directly follows the test for a mount point. | The inner marker was created in the empty directory, which then passed for a copy. | It is created through a handle that was opened before the test. |

A model that tested the fix found that `server status` did not name such a volume. A listing now checks the volume of each outer marker,
and the status checks each dangling link (`server_status_names_a_link_to_an_absent_volume`).

**Tests.** `volume_whose_mount_point_is_removed_at_the_unmount_is_not_abandoned` and
`unmount_directly_after_the_test_leaves_no_marker_in_the_mount_point`. `volume_can_be_replaced_copied_or_abandoned` demanded the first
bug, and now removes the outer marker too.

**Cost.** An operator who gives up a volume must remove the file that the error names.
