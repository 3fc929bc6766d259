# L155: a reset of the mailboxes hid the rows that a restart of 0.2.0 had used again

**Found by** a model that tested upgrades on processes, in 2 of 2 runs.

**How it showed.** While a recipient was offline, a restart of 0.2.0 rolled back rows that it knew, and a message was delivered in one of them. The network was upgraded, and
a second restart reset the mailboxes. The recipient did not read the message while its sender was offline.

**Cause.** The first fix of [L137](l137-rollback-of-a-release.md) compares a mailbox with its snapshot, which a reset makes impossible. The search after the reset
started at the end of the stale snapshot.

**Fix.** The [rescan](l137-rollback-of-a-release.md#clients-without-evidence) also searches the passed rows before a reset.

**Test.** `message_in_a_reused_row_is_read_although_a_later_restart_resets_the_mailboxes` fails without it. The model's script now passes.

**Cost and limit.** Those of the rescan. With 5,000 clients online, its search does not reach most old rows, and the message then waits for its sender's resend.
