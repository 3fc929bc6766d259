# Journal

Each file records one design decision: the problem, every option with its numbers, and what failed. Its figures are those of the commit that it names,
and [docs/](../docs) describes today's product. Many files end with the detailed rules that resulted. Models wrote the code and these files, and did the tests and reviews. None of that is an audit.

[bugs/](bugs) has the cause and the fix of each bug, by its identifier.

## Architecture

- [The baseline](baseline.md)
- [Committees that shuffle their own batches](committee-shuffle.md)
- [The routing committee is the whole membership](routing-committee.md)
- [Publishing every cell, with one ledger decision](single-decision.md)
- [Rounds that wait only for quorums](layers.md)
- [The server's layout](server-layout.md)
- [The client's crates](client-crates.md)
- [The client in a browser](browser.md)
- [The redesign of groups](groups-redesign.md)
- [The consensus library](consensus-library.md)
- [Simulation](simulation.md)

## Cost and scale

- [Where the time goes](where-time-goes.md)
- [The reference network with slack, slices and a budget](reference-outage.md)
- [The time table](time-table.md)
- [Attempts in an outage](attempts-in-an-outage.md)
- [Control frames](control-frames.md)
- [The loss of a last segment](tail-loss.md)
- [Usable preparations](usable-preparations.md)
- [One budget for the polls](poll-budget.md)
- [Auxiliary partitions](auxiliary-partitions.md)
- [Mailboxes only for admitted clients: withdrawn](admitted-mailboxes.md)
- [Roofline of a round](roofline.md)
- [Runs on separate machines after the cost changes](large-runs.md)
- [The cost of a round against 0.3.0](cost-against-0.3.0.md)
- [Against 0.1.0 and the first version](against-baseline.md)
- [What the fixes after 0.2.0 cost a healthy network](cost-of-fixes.md)
- [Against Clarion](peer-clarion.md)
- [500 servers on links that lose packets](real-links.md)
- [500 servers and 5,000 clients on one machine](five-hundred-servers-on-one-machine.md)
- [1,000 servers and 50,000 clients](thousand-servers.md)
- [From the deadline to the commit](round-latency.md)
- [Rounds during a power loss](power-loss.md)
- [Where a server's CPU time goes](cpu-profile.md)
- [A server's CPU time and memory](cpu-and-memory.md)
- [Replacing the allocator: no gain](allocator.md)
- [Field kernels](field-kernels.md)
- [Auxiliary partitions](auxiliary-partitions.md)
- [Mailboxes only for admitted clients: built, and reverted](admitted-mailboxes.md)
- [A client's bytes](client-bytes.md)
- [A fetch's redundancy on request](deferred-redundancy.md)
- [Dealing by upload](dealer-turns.md)
- [Relays and pieces after a failure](bounded-forwarding.md)
- [Syndrome replies](syndrome-replies.md)
- [An hour of short rounds](soak.md)

## Writing

- [Graded shares](graded-shares.md)
- [Saved mail and its confirmation](saved-mail.md)
- [Keeping a bad client from harming others](bad-clients.md)
- [Two sharings from copies of a client](copied-clients.md)
- [Laying out the shuffle, the padding and the mailboxes](shuffle-layout.md)
- [Agreeing on dealers, and checking reshares](reshare-checks.md)
- [Locating and excluding cheaters](cheater-location.md)
- [Cutting the bytes of a round](sliced-reshares.md)
- [Merging sharings before their reshare](merged-reshares.md)
- [Cutting the cost of the write path](write-path.md)
- [A cheaper write path for a healthy network](wide-lanes.md)
- [Designs of the write path that were not built](write-path-prototypes.md)

## Reading

- [The cost of the read path](read-path.md)
- [The slowest reads](read-latency.md)
- [Whole rows](whole-rows.md)
- [Choosing the columns of polls](poll-columns.md)
- [What a cheating server can learn from a poll](poll-integrity.md)
- [Polls on public columns and windows](public-windows.md)
- [The window schedule](window-schedule.md)
- [Samples of older rows](samples.md)
- [Strided windows](strided-windows.md)
- [Extended windows](extended-windows.md)
- [Sweeps after an absence (L14)](sweeps.md)
- [Finding cells after a mailbox overflows](index-pages.md)
- [Mailboxes that name senders](sender-table.md)
- [Wrong replies on the last hop](reply-authentication.md)
- [Several mailboxes for one client](several-mailboxes.md)
- [More mailboxes for a client that has joined](added-mailboxes.md)

## The dropbox

- [Storing and repairing striped rows](striped-dropbox.md)
- [Dropbox repair](dropbox-repair.md)
- [The cost of steady repair](steady-repair.md)
- [Decoder slots, batch fingerprints and balance](decoder-slots.md)
- [Full and damaged disks](disk-failures.md)
- [Volume identifiers](volume-identifiers.md)

## Transport and overload

- [Transport](transport.md)
- [Pacing the mesh](pacing.md)
- [Bounding what peers can make a server hold](memory-limits.md)
- [When an overloaded server asks for preparations](preparations-under-overload.md)
- [A volunteer's monthly traffic limit](traffic-limit.md)

## Membership and outages

- [Membership under churn](membership.md)
- [Sleeping servers and the membership floor](membership-floor.md)
- [Resizing a running network](resizing.md)
- [Closing epochs](closing-epochs.md)
- [Consensus while servers are slow, dead or returning](consensus-outages.md)
- [Quorums for the loss of 30%](outage-quorums.md)
- [The loss of 30% of 500 servers](mass-loss-at-500-servers.md)
- [Proving an epoch without the ledger](signer-chain.md)
- [Incarnations](incarnations.md)
- [Rendezvous names](rendezvous-names.md)

## Restarts and upgrades

- [The organizer's restart](restart.md)
- [One order of lineages](lineages.md)
- [One set of permanent statements](permanent-statements.md)
- [A random scenario of overlapping restarts](overlapping-restarts.md)
- [The checkpoint](checkpoint.md)
- [Upgrading a network from 0.1.0](migration.md)
- [What releases 0.1.0 to 0.3.0 changed](earlier-releases.md)

## Messages

- [End-to-end encryption, order and receipts](end-to-end.md)
- [The message layer](message-layer.md)
- [Packing, turns and cancellation](outbox.md)
- [Receipts](receipts.md)
- [Sessions after a restore](restore-sessions.md)
- [Backup keys](backup-keys.md)
- [Texts that reached somebody whom the user had left out](unintended-recipients.md)
- [Groups and announcements](groups.md)
- [Files](files.md)
- [Spellings in a search](search-folding.md)

## The device

- [The client's encrypted store](client-store.md)
- [The client's store after a failed fsync or a garbled disk page](mirror-sync-order.md)
- [Slow links, second copies and damaged pages on a client](client-device-faults.md)
- [Requests that wait for no mail](request-isolation.md)
- [The lock, the wipe and disappearing messages](device-lock.md)
- [A client without a terminal, and on other systems](other-systems.md)

## Operators

- [Operator grants, and revocations by name](operator-grants.md)
- [Wrong answers of the operators' tools](operator-tools.md)
- [Monitoring without a trusted server](monitoring.md)

## Tests and reviews

- [Promise check](promise-check.md)
- [What the fixes after 0.4.0 cost](bug-round-costs.md)
- [Checks of those fixes](bug-round-checks.md)
- [The check of release 0.4.0](release-check.md)
- [Testing that the view is independent of the mail](view-test.md)
- [Scenarios for the faults that the random ones missed](random-scenarios.md)
- [Coverage-guided fuzzing](fuzzing.md)
- [Reviews of the invariants](invariant-review.md)
- [A review of the attempts, the transport and the budget](review-of-attempts-and-budget.md)
- [A review of the partitions and the bounded forwarding](review-of-partitions-and-forwarding.md)
- [A review of the groups' fixes and the bridge](review-of-groups-and-bridge.md)
- [What failures and attackers can still delay or reveal](delays.md)
- [The code against its libraries](library-review.md)
- [Suspected bugs that nobody has confirmed](open-leads.md)
