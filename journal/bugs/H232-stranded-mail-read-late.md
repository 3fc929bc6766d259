# H232 and W442: mail that a change of turn strands

**Found by** models that ran [sleeping groups](../membership-floor.md#h232), and that killed up to half of the servers.

**How it showed.** Mail that was saved just before a second group of 30% stopped went back to `resending` (W442), and was read after 7 or 8 rounds (H232).

**Cause.** Under an input quorum of its epoch's key holders remain. The sender learned of that from a mailbox reply, which needs a fetch in the next epoch.

**Fix of H232.** The sender resends as soon as it has an epoch that lacks an input quorum of the previous one's key holders. That changes only which cell
it submits. A first version also resent cells that were themselves resends, although the returning key holders had just delivered the original, and failed
`message_is_not_resent_after_the_late_delivery_of_its_first_submission`. Those now wait for the reply.

**Test.** `texts_that_a_late_change_of_turn_strands_are_read_within_six_rounds` failed before. The saturated simulations were not repeated, and
a client that restarts across the change still waits for the reply.

**Cost.** A cell that was committed just before such a change, and not yet confirmed, is sent twice. The recipient drops the duplicate.

**Fix of W442.** The stranded submission arrives without its sender once the key holders return
(`stranded_text_arrives_without_its_sender_once_the_key_holders_return`). Its message therefore stays `saved` during that resend, also if the resend is
refused. `stranded_text_keeps_the_state_saved` failed before.

A client that restarted across the change still showed `resending`, because it had forgotten the previous epoch. It now stores the key holders of each
unresolved cell, and compares them with the current ones when a confirmation reports that cell as lost
(`stranded_text_keeps_the_state_saved_across_a_restart_of_its_client`). A file's chunks have a state for such a repetition
(`stranded_file_stays_saved_during_its_repetition_unless_that_is_lost`).

**Cost of that.** About 1 KB is stored per unresolved cell with 500 servers. A cell that was rejected, and whose key holders have also left, stays `saved`
during its resend. A confirmation does not distinguish the two.

A model that reviewed this found that such mail stayed `saved` after a restart of the network
(`stranded_text_or_file_is_no_longer_saved_after_a_restart_of_the_network`).
