# W772: the monitor misreported members without a key

**Found by** a model that tested the upgrade on processes, and by one that read the monitor.

**How it showed.** Two rounds after an upgrade, the late servers counted as lost, and no alert named their version. `reading_spare_count` included newcomers without rows.

**Cause.** The monitor asked only the epoch's key holders, and took every other connected member for a holder of all rows.

**Fix.** It asks the other members and the latest 128 former ones for their version, and counts only key holders for reading, since no others answer polls.

**Tests.** `members_without_a_key_that_have_another_version_raise_its_alert_and_count_once` and `margin_for_reading_counts_no_newcomer_whose_rows_are_unknown`.

**Cost.** A query takes up to 3 s longer per 128 such servers that do not answer. Late servers that the ledger has removed count in the alert, but are listed as stopped.
