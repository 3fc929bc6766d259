# L97: an upgraded client stopped reading after a superseded reset

**Found by** a model that tested the fix of [L91](l91-readings-of-a-superseded-restart.md) on processes. The model that fixed it found the other two cases.

**How it showed.** A client followed a restart under 0.2.0. After the upgrade, a restart from a later base superseded that one. The client reported no problem.

| first restart | effect | cause |
|---|---|---|
| It reset the mailboxes. | The client read nothing more, and did not resend its own mail. | A store of 0.2.0 has no record of it, so the client dropped every reading that started before the reset. |
| It kept them. | The client missed mail in the rows that both restarts used, and did not resend its own. | Without a record, it took those rows for read. |
| Its servers were upgraded too. | The client missed the same mail. | The activation's record has the row count at the activation, not at the base. |

**Fix.** `epoch.bin` keeps the generation that it had under 0.2.0. That restart is superseded if the first list of restarts omits it. So is any
whose reset follows the start of a current reading, which also covers a lost `epoch.bin`. Its base is unknown in all three cases, so the client
forgets the readings of all retained rows, and resends its messages that lack a receipt.

**Test.** `upgraded_client_reads_after_a_restart_supersedes_a_released_reset` failed before, and so did each case of
`message_that_only_a_superseded_released_restart_has_rolled_back_is_read`. With 16 servers and the programs of 0.2.0, all four combinations of reset and
upgrade failed before, and now pass.

**Cost.** The client polls its retained cells again, and drops those that it has read. That delays new mail as a backlog of that size does. It also happens
if the client missed the last of several restarts of 0.2.0, or if a superseded restart of this release discarded rows and voided none.

**Without evidence.** A restart that kept the mailboxes is not recognized if `epoch.bin` is lost, or if the client also followed the later restart under 0.2.0.
The rescan of [L137](l137-rollback-of-a-release.md#clients-without-evidence) needs no evidence, and has the same cost and limit here.
`message_that_a_superseded_released_restart_has_rolled_back_is_read_without_the_epoch_file` failed before it. With 19 servers as processes, a client without its
`epoch.bin` missed the message for 25 rounds without the rescan, and read it within 7 with it. Such a client may resend its own rolled-back mail only at its timeout.
