# L47: clients kept what a restart had discarded

Models found each of these, on processes or in the tests of the previous fix. The common cause: a client only ever added to its directory,
but a restart can discard joins and revocations, and an old copy of the organizer's directory then assigns the identifiers again.

## The directory

**Fix.** In a restarted network, the directory starts with the ledger's admissions, in its order. A page counts once t + 1 key holders, or
most of 32, have sent its hash for the current generation. A discarded admission stays until its identifier joins again, or its name does
under a lower identifier. No request depends on the pinned keys, which would show the servers a client's contacts.

| how it showed | what happens now | test |
|---|---|---|
| A discarded client joined from a new device, and its mail was `delivered` and never read. | The confirmed key replaces a pinned one of the same name. That is a key change: mail is read, and nothing is sent before an approval. | `replacement_of_a_pinned_key_is_a_key_change` |
| After the loss of `directory.bin`, that contact stayed revoked, because replacements were detected against the old directory. | Pins are compared with all confirmed admissions. | `pinned_key_is_replaced_although_the_directory_was_lost` |
| A name that was invited again under a lower identifier resolved to the discarded device. | The discarded admission is dropped, and its conversation counts as replaced. | `discarded_admission_does_not_hide_a_contact_who_is_invited_under_a_lower_identifier` |
| So did one that was invited again under the identifier of its own first device. | The same, since the invitation is new. | `discarded_second_device_does_not_hide_a_new_invitation_with_the_first_identifier` |
| The next person with a discarded and revoked identifier was shown as revoked. | The revocation ends with the admission, and the ledger's orders are applied again. | `discarded_revocation_does_not_affect_the_next_person_with_its_identifier` |
| So was a new invitation of the same name and identifier. | The same. The earlier invitation stays revoked. | `discarded_revocation_ends_only_with_a_new_invitation_of_its_name` |
| A cell that was polled before its sender's new key was stored was dropped. | It waits, like one of an unknown sender. | `cell_of_a_new_device_is_read_although_it_precedes_the_download_of_its_key` |
| Discarded admissions made the directory seem complete, which ended that wait and the wait of a search (found in the code). | Only confirmed ones count. | `discarded_admissions_do_not_end_the_wait_of_a_cell_for_its_senders_key` |
| A discarded revocation outlasted a damaged directory, and hit the next person (found in the code). | An identifier without an earlier admission stays revoked only by the ledger's orders. | `discarded_revocation_does_not_outlast_a_damaged_directory` |

Any other differing key makes the contact count as revoked (`contact_counts_as_revoked_if_the_directory_has_an_unconfirmed_other_key`,
`t_servers_cannot_replace_a_pinned_key_in_a_restarted_network`).

**Cost.** A new request, `GetDirectoryDigest`. In a restarted network, each downloaded page takes up to 32 short connections, and each join
rewrites the directory while that has a discarded admission.

## Two people with one identifier

The first fix gave the second person the first one's name and mail
(`other_person_with_a_discarded_identifier_gets_neither_its_name_nor_its_mail`). After its repair, the second could be neither read nor
written to, because conversations are stored by identifier.

**Fix.** The second person gets a local identifier that is higher by 2^24, the limit of the client capacity. Keys, tags and fingerprints use
the ledger's. The first conversation keeps its identifier, so a script or an open page never reaches the second person by it. The stored
contacts always count as earlier holders of a name, so the first person's next key needs an approval.

**Tests.** `other_person_with_a_pinned_identifier_is_read` and
`other_person_with_a_pinned_identifier_has_a_conversation_and_the_same_fingerprint`.

**Cost.** A request that shows contacts reads all stored ones, and each received cell verifies its sender's admission.

**Regression.** A model that tested the fix passed a revoked contact's identifier to another person's further mailbox, and the contact's held
mail left. The comparison of keys had skipped further mailboxes, and now includes them
(`contact_stays_revoked_after_its_identifier_has_passed_to_a_further_mailbox`).

That model also found two records of an identifier without a pin, which passed to the second person. A draft now pins its further recipients
(`further_recipient_of_a_draft_does_not_become_another_person`), and the block of an earlier key stores its name
(`block_of_an_earlier_key_does_not_pass_to_another_person_with_its_identifier`).

## Mail under a replaced key

A cell that was saved under the old key became `delivered`, and blocked all later mail to the new device. Moving a pin now requeues the
unresolved mail (`message_that_is_saved_under_a_replaced_key_is_resent`). If it was the first message, the new ratchet took it for a retry
and repeated the old ciphertext. The sent frames are now removed too (`first_message_that_is_saved_under_a_replaced_key_is_encrypted_again`).
