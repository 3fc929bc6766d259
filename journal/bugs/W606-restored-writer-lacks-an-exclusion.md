# W606: a restored writer showed a rejected text as delivered

**Found** by the groups' model (seed 203743), which a model had written. It needed a writer that was excluded twice, and a backup from between a rejected text and the
notice of the first exclusion. The original had held that text.

**Cause.** A snapshot has room for four exclusions. The owner dropped all but the last of those that a reply had confirmed, and the restored writer had forgotten them.

**Fix.** The owner keeps every exclusion. A snapshot states four, and the last number of each run that it omits. A writer that knows no epoch from that number on holds every text since the start of its newest epoch.
That also covers a writer whose replies never arrived, for which the owner had dropped the third exclusion.

**Tests.** `writer_that_is_restored_from_before_two_exclusions_holds_its_rejected_text` failed before. `writer_that_is_restored_from_before_any_of_nine_exclusions_holds_its_rejected_text`.

**Cost.** Up to 8 bytes in a snapshot, and about 20 stored bytes for each exclusion. From five exclusions on, a restored writer can hold a text that the members have. They show its release once.
