# H62: rounds that still committed voided every restart order

**Found by.** A model that tested the programs as separate processes.

**How it showed.** After 8 of 10 servers had lost their rows, mail was delivered but never read. After 4 had lost their chain keys, all
submissions were refused. The manual prescribes a restart for both, but the servers refused each order that took over a round to sign.

**Cause.** An order was valid only for the surveyed stage, and servers erased its keys at the next one. Rounds commit in both outages.

**Fix.** Each commit records whether a statement has been pending for over 2 rounds, or fewer than k + t members report all rows. While that
holds without a break, an order with a vote stays valid, and servers keep its keys. It may not reset the mailboxes, and its survivors must hold
the latest ones.

**Rejected.** Stopping the rounds instead would also stop a re-encoding and the removal of absent members, which need commits. It was not built.

**Tests.** `restart_for_lost_rows_is_applied_although_rounds_commit` and `restart_for_lost_chain_keys_is_applied_although_rounds_commit` failed
before. `restart_is_refused_and_its_keys_are_erased_once_the_rows_have_returned` guards the refusal.

**Cost.** An unused order stays usable during such an outage, for at most its week. A survey that a commit interrupts must still be repeated.
