# L47: clients kept keys that a restart had discarded

**Found by** a model, on processes. A restart discarded a client's join, and its identifier joined again from a new device. Mail between
it and a client that had seen the first join was `delivered`, and never read.

**Cause.** The download after a restart skipped every admission whose identifier the client knew.

**Fix.** A differing admission replaces the stored one, once t + 1 key holders, or most of 32, have sent it. If a conversation has pinned
the discarded key, that is a key change: the new device's mail is read, there is a notice, and nothing is sent to it until the user
approves its key. Only such a confirmed replacement moves a pin. If the directory has another key for any other reason, the contact
counts as revoked.

**Tests.** `keys_that_a_restart_has_discarded_are_replaced_in_the_directory`, `replacement_of_a_pinned_key_is_a_key_change` and
`contact_counts_as_revoked_if_the_directory_has_an_unconfirmed_other_key`.

**Cost.** Up to 17 downloads of one page per replacement.

**Limit.** A cell that is read before the replacement counts as undecryptable, until its sender resends it.

**Regression.** A model that tested the fix let another person join with the discarded identifier, from an organizer's old backup. That
person's mail had the earlier contact's name, and after an approval it got that contact's messages. A pin now moves only if the names are
equal (`other_person_with_a_discarded_identifier_gets_neither_its_name_nor_its_mail`).

**Open.** A client that has pinned the earlier contact shows it as revoked, and can neither read nor write to the other person, until
the organizer invites that person under a new identifier. Conversations are stored by identifier, so one cannot hold two people.
`other_person_with_a_pinned_identifier_is_read` is expected to fail.

**Saved mail.** That model also found that a cell which was saved under the old key became `delivered`, and blocked all later mail to the
new device. Moving a pin now requeues the unresolved mail too (`message_that_is_saved_under_a_replaced_key_is_resent`).

**Also open**, with no fix tried:

- A client that has lost its directory over the restart records no replacement, so the pinned contact stays revoked and unread
  (`pinned_key_is_replaced_although_the_directory_was_lost`). Confirming only the pinned keys would show the servers its contacts.
- The ledger lists no revocation of a client whose join was discarded, and contacts keep writing to it
  (`mail_waits_for_a_contact_whose_join_a_restart_has_discarded`).
