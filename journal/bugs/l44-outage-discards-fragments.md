# L44: an outage discarded the fetched part of a long message

**Found by** two models that tested the fixes after 0.2.0, on processes. A recipient had fetched some cells of a message when all servers
stopped for over two retention periods. It fetched the others afterwards, and showed neither the message nor a missed cell.

**Cause.** A recipient's timeouts counted rounds, while rows and saved submissions age only with commits.

**First fix.** No fragment is discarded while any row is pending. That missed the cells that were only saved when the outage began.

**Fix.** The client stores up to 16 verified row counts per retention period, each with its round. Every timeout of a recipient now lasts
at least as long as the oldest of those rows has been retained. The same mistake was in two more places, which this covers:

- A complete message stopped waiting for its predecessor, which was then shown out of order.
- A cell stopped waiting for the earlier rows of a sender that may have been restored.

A timeout could also be too short without an outage. A sender can submit the last cell at the end of its own timeout, and that cell can
then stay saved for a retention period. An incomplete message therefore keeps its fragments for a second timeout, in which it holds
no successor.

The other timeouts that count rounds lose nothing in an outage. A sender's only resend earlier. A deferred cell is dropped only once the
directory is complete.

**Tests.** `fragments_outlast_an_outage_while_the_other_cells_are_only_saved`, which was expected to fail,
`successor_waits_through_an_outage_of_several_retention_periods`, `fragments_outlast_an_outage_while_rows_are_pending`,
`kept_fragments_do_not_hold_a_successor_beyond_its_timeout`, `fragments_of_an_abandoned_message_are_discarded_at_the_second_timeout` and
`timeouts_of_a_recipient_are_extended_until_the_rows_from_before_an_outage_expire`.

**Cost.** The fragments of an abandoned message stay on the device for two retention periods instead of one, and for as long as the client
has a backlog. After the upgrade, a message that already waits for a predecessor can wait for one further period.
