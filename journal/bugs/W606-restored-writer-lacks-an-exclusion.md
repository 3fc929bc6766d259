# W606: a restored writer shows a rejected text as delivered

**Open. Found** by the groups' model (seed 203743), which a model had written. It needs a writer that was excluded twice, and a backup from between a rejected text and the
notice of the first exclusion. The original had held that text.

**Cause.** A snapshot has room for four exclusions. The owner drops all but the last of those that a reply has confirmed, and the restored writer has forgotten them.

**Not tried.** The owner could drop a confirmed exclusion only when a fifth needs its room.

**Test.** `writer_that_is_restored_from_before_two_exclusions_holds_its_rejected_text` is expected to fail.
