# S22: contacts never learned the revocation of a client whose join a restart had discarded

**Found by** a model, on processes.

**How it showed.** A client joined while five servers were down, and the network restarted from those five. After its revocation, a
contact had no notice, and its message to the seized device was `delivered`.

**Cause.** Contacts kept the discarded admission, but the ledger listed only the revocations of clients that it had admitted.

**Fix.** A restarted ledger lists every order that revokes a client, and statuses and mailbox replies count those orders. A client applies
one to a discarded admission with that identifier and name, or to the identifier if its directory lacks it. If another person then joins
with the identifier, the orders are applied again, and that person is not revoked.

The organizer's signature suffices to apply such an order. It counts toward the ledger's number only once t + 1 key holders, or most of 32,
have sent it. Otherwise one server could conceal a revocation behind a signed order from before the restart, which the list lacks.

**Rejected.** Holding all mail for a client that the ledger lacks needs no new rule. But it reports no revocation, and a sender would have
to be online after the return of each recipient that was merely offline.

**Tests.** `contacts_learn_the_revocation_of_a_client_whose_join_a_restart_has_discarded` has real servers. It and
`mail_waits_for_a_revoked_contact_whose_join_a_restart_has_discarded` replace an earlier test in which nobody was revoked, and which
expected the rejected design. `revocation_of_a_discarded_client_does_not_affect_the_next_person_with_its_identifier` and
`revocation_of_another_name_does_not_affect_a_discarded_client` test the scope of an order.

**Cost.** After a restart, clients learn the names of revoked invitees who never joined. While the list has such an order, each further
revocation takes up to 17 downloads of the list.

**Limit.** Release 0.2.0 did not keep such an order, so the organizer must repeat one that it applied after a restart. A model that tested the
fix found that the ledger ignored the repetition. An order now counts as applied only once it is listed
(`revocation_of_a_discarded_client_from_before_the_activation_is_listed_when_it_is_repeated`).
