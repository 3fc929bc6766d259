# W136: read cells were counted as expired

**Found by** a model that tested the fix of [L97](l97-superseded-reset-of-a-release.md) on processes. That fix caused it.

**How it showed.** A client missed the second of two restarts of 0.2.0. After the upgrade it reported 10 cells as expired unread, although it had read them.

**Cause.** It forgot its readings, and so took every cell for unread again. Those that expired before their second poll were counted.

**Fix.** The backlog stores the end of the forgotten rows, and their unread cells. No other cell of those rows counts, and no search of them.

**Test.** `only_unread_cells_count_as_expired_after_the_readings_are_forgotten` failed before. The model's script now passes.

**Cost.** A cell that the client never knew of is not counted either, if it expires in those rows. Its sender resends it.
