# L47: clients kept keys that a restart had discarded

**Found by** a model, on processes. A restart discarded a client's join, and its identifier joined again from a new device. Mail between
it and a client that had seen the first join was `delivered`, and never read.

**Cause.** The download after a restart skipped every admission whose identifier the client knew.

**Fix.** A differing admission replaces the stored one, once t + 1 key holders, or most of 32, have sent it. A conversation keeps its
pinned key. If the directory has another, the contact counts as revoked: its mail is held, `send` fails, and there is a notice.

**Tests.** `keys_that_a_restart_has_discarded_are_replaced_in_the_directory` and
`contact_whose_pinned_key_a_restart_has_discarded_counts_as_revoked`.

**Cost.** Up to 17 downloads of one page per replacement.

**Open.** A client that has pinned the discarded key counts the new device's cells as undecryptable, until the organizer revokes it and
invites it under a new identifier: `new_device_is_read_although_its_discarded_key_is_pinned` is expected to fail. A conversation has
one key for all its history, and replacing it would attribute the new device's messages to an approved key.
