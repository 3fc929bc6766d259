# An entry committee could conceal a revocation

**Found.** A model's review of the invariants stated it.

**Cause.** Clients took the number of revocations only from their committee's status.

**Fix.** The authenticated mailbox reply states the count at its commit. The client uses the higher count, and holds mail until it
has downloaded as many.

That left a session's first submissions, a client whose gateways withhold every reply, and a stall. Mail now needs a check that is
at most 3 rounds old by the device's clock. A check is a mailbox reply of a current commit, or the answers of most of 32 random key
holders, which the client asks at its start and after 2 rounds without such a reply. One honest answer reveals a further revocation.

**Rejected.** Waiting for the first mailbox reply needs no sample. But it delays mail by a round after each start, and saves none
while the mailboxes lack a quorum.

**Tests.** `revocation_that_every_status_conceals_is_downloaded`, `first_submission_waits_for_the_authenticated_revocation_count` and
`revocation_that_statuses_conceal_is_found_although_no_mailbox_reply_arrives`.

**Cost.** One integer per mailbox reply. Up to 32 short connections per start, and per 2 rounds of a stall. Mail waits while the
client reaches neither most key holders nor its mailbox.

The two periods were first 6 and 4 rounds. `concealed_revocation_holds_mail_within_two_rounds` has a client whose committee conceals a
revocation while no mailbox reply arrives. Periods of 2 and 1 also passed the client's tests, but make every client of a healthy network
ask a sample in every round.

**Limit.** A fifth of the servers are a majority of the sample with a probability below 4e-5. No check can be younger than the round trip
that made it, so some delay remains. It is at most 3 rounds, also if servers withhold the client's replies.
A revocation can always commit while the answer to the last check is in transit, so no fix closes the window.
`concealed_revocation_holds_mail_at_once` is expected to fail.
