# A restart lost more than it said, and told no sender

**Found.** A model that tested the programs saw a `delivered` message vanish in a restart that printed "0 rows discarded", and
both parts of a split network commit after the partition had healed. The manual stated that one under-held row expires all older
ones.

**Cause.** The count omitted the voided round, the ledger recorded no restart, and the order had only a first row. Connected
members ignored introductions.

**Fix.** `sign` counts every lost row and names the last round. The order voids up to three ranges. The ledger records each
restart, and mailbox replies authenticate the records, on which senders resend. A member that gets an introduction from outside
its membership verifies that server's chain, and installs a later generation.

**Alternatives and limits.** The split itself cannot be prevented: a survey cannot tell a lost server from one that is cut off.

**Tests.** `rows_that_too_few_servers_hold_discard_no_older_row`, `lost_rows_are_resent_and_older_ones_stay_readable`,
`majority_that_kept_running_joins_the_restarted_network_with_its_revocations`.

**Cost.** A mailbox reply has one more byte, and five integers for each of at most 16 records.
