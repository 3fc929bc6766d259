# L60: two restarts split the network for good

**Found by.** A model that tested the programs as separate processes.

**How it showed.** The organizer restarted 8 of 16 servers. Those failed before the next import, so it restarted the other 8. When all ran again, they were
two networks. Every status was healthy, and mail between their clients was delivered but never read.

**Cause.** The generation and the height of a restart followed from its base state alone. A server joins only a higher generation at a greater height.

**Fix.** The organizer's directory records the highest signed generation. An order without a vote exceeds it, and then takes its height from its serial.
Its signers keep the keys of the survey. A server that follows it also removes the rows that only its earlier restart had overwritten with zeros.

**Test.** `two_restarted_halves_merge_into_the_one_that_was_signed_later`.

**A regression.** A model that tested the fix found that servers kept the rows between the bases of two restarts, so that polls failed. A server now removes
all rows of its superseded restart (`servers_of_a_superseded_restart_drop_all_of_its_rows`). One that leaves a [failed restart](h63-failed-restart.md) applies
the records after its base (`servers_of_a_failed_restart_drop_the_rows_that_the_running_one_has_discarded`). The first test failed without the fix. The second also
passes without it, so only the tester's diagnosis supports that part. The first removal is not repeated after a crash.

**Resends.** The same tester found that senders did not resend what the first restart had delivered, if the second had a later base. A client
reported a loss only for rows beyond the restart's. It now also does if the list of restarts lacks the one that it knows.
`delivered_message_is_resent_after_a_restart_with_a_later_base_supersedes_its_own` failed before.

**Cost.** The earlier part loses what it has delivered, and the senders resend it. The stage skips to the generation.

**A later base.** A second order with a later base than the first had a higher generation already, so it skipped none, and its heights were those of the
first. A model that tested the programs found that the monitor and revocations then ignored it. Every order without a vote that follows another now skips a
generation. `restart_with_a_later_base_supersedes_an_earlier_one` failed before.

**A first restart by 0.2.0.** A model that read the code found that a migrated directory has no record, and another showed the split on processes. Such a
directory keeps its last serial. If the surveyed state has a lower one, 0.2.0 may have signed a restart, so the order exceeds the highest generation that the rounds
since that state allow. That restart left no record of its rows either, so its servers remove those after the last common checkpoint.
`restart_supersedes_a_released_one_with_a_later_base` and `restart_supersedes_a_released_one_with_an_earlier_base` failed before, and the second also without
the removal.

**Still open.** An old copy of the directory lacks the record (`two_restarted_halves_merge_although_an_old_directory_signs_the_second_order`). A restart with a vote
cannot skip heights, which was not run.
