# L480: mail was delivered to mailboxes that a restart had discarded

**Found by** a model that tested the organizer's tools on processes.

**How it showed.** A restart discarded an `add-mailboxes` order that a sender had downloaded and the owner had not. The sender's new texts became `delivered`, and
the owner read at most one of eight.

**Cause.** A directory keeps discarded admissions, since their clients may join again, and senders chose among all of them. The order was no permanent statement,
and the restart's order did not repeat it.

**Fix.** A sender addresses a further mailbox only if it is among the admissions that the current lineage has confirmed, and otherwise the first. `AddMailbox` is
a permanent statement, whose classification is now an exhaustive match. The registry keeps the signed mailboxes, and a restart repeats them.

**Tests.** `mail_is_not_addressed_to_mailboxes_that_a_restart_has_discarded`, `returning_server_offers_each_setting_that_a_restart_has_discarded` and
`restart_repeats_each_setting_that_only_the_organizers_directory_has` failed before.

**Elsewhere.** The other kinds of order: [S482](S482-restart-undoes-announcers.md). A discarded first mailbox, or one of an invitation, is known to its owner, which
joins again.

**Cost.** After a restart, one read of a small file per cell to a further mailbox. The ledger and each server keep the order of each added mailbox.
