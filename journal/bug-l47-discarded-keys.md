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
