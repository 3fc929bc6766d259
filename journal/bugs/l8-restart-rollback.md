# A restart rolled the ledger back

**Found.** Models that tested the programs started former members before a survey. Delivered mail vanished and a revoked client
sent again, with "0 rows discarded", or the survey found no majority. After a restart from lagging survivors, clients refused the
network, and returning servers kept divergent rows (L20).

**Cause.** The survey took the most frequent state. Epoch and row numbers were reused after a rollback.

**Fix.** The survey takes the highest state that a server proves with the chain of signer sets and decided blocks. The order
readmits former members that hold that state, and repeats the registry's revocations in the same step. The next epoch's number is
its round, which exceeds every earlier number. Servers remove the rows of discarded blocks, and propose their client revocations
again. Clients of a restarted network download the directory by the ledger's counts.

**Alternatives and limits.** A proof alone would leave two current members and five former ones without a restart, hence the
readmission.

A model that tested the fix showed that a restart by 0.2.0 has no record.
After such a restart, a returning server now removes its rows from the last row checkpoint that both ledgers have.

**Online revocations.** `revoke-online` now logs its signed orders in the user's state directory before it submits them. The survey adds
that log, and `sign` verifies it, prints it, and puts it before the revocations of keys. The ledger applies each within the key's permit. The
tests are `restart_keeps_an_online_revocation_that_only_lost_servers_recorded` and `restart_keeps_an_online_revocation_whose_key_was_revoked_since`.
The log names the revoked clients, like the members file on the same machine.

If the log is lost too, only clients have seen the order. Each now stores the online keys' orders that it downloads, and submits them to up to 6
servers after a restart without a vote (`restart_keeps_an_online_revocation_whose_servers_and_log_are_lost`, an expected failure before). That
costs about 1.5 KB per order, once per start of a client in a restarted network, until the key's permit expires. The revoked device can send until
the first such client is back. The ledger still refuses the order of a key that has expired or been revoked since.

A model that tested this found that a key which had replaced revoked ones lost its registration with the same block. The restart order now registers each
such key (`client_repeats_the_first_revocation_of_a_key_that_has_replaced_revoked_ones`). Its first version used the directory's cutoff as the time, which
another model showed to void the new key of a restored directory. The registry now keeps each key's time
(`restart_by_an_old_copy_of_the_directory_keeps_its_new_revocation_key_valid`).

If no client has a copy either, every remaining party has the state that it would have without the revocation, so no rule can restore it.
`online_revocation_of_which_no_copy_remains_is_undone_until_it_is_repeated` tests that outcome. `sign` asks the organizer to repeat such revocations.

**Unproven reports.** A model that read the survey found that it accepted the state of a majority of the answers without a proof. If only one
known server answered, that could invent members, and get their keys signed as the new root. The majority must now also exceed t
(`coalition_that_answers_alone_must_prove_its_state`). A survey of at most t servers therefore always downloads the chain. A model that tested this found that a ledger without any certificate could no longer be
restarted. If nobody has a proof, a smaller majority now counts, provided that the organizer knows all members that it names.
That includes the survivors, even revoked ones, of each signed restart, which may have stalled before its first certificate
(`restart_without_a_certificate_is_repeated_with_at_most_t_unconfirmed_survivors`).

**Tests.** `returning_servers_replace_the_rows_that_a_released_restart_order_discarded`,
`two_current_members_and_five_former_ones_restart_from_the_latest_state`,
`restart_from_lagging_survivors_repeats_revocations_and_replaces_the_discarded_rows`,
`client_that_knows_a_discarded_revocation_learns_of_the_next_one`.

**Cost.** If reports differ, the survey downloads the chain from its root and a snapshot, which its permit now authorizes. Each
client downloads the directory once more per restart.
