# Monitoring without a trusted server

## Problem

The organizer's key is offline, and any t servers may lie. The first `network submit` counted confirmations from the
servers in the organizer's registry, with a threshold derived from the registry's size. At 10% churn an hour the registry
is soon wrong in both directions: it lacks the servers that could confirm, and departed servers inflate the threshold.
Invitations drew their bootstrap servers from the same list.

## Finding the membership

| option | result |
|---|---|
| Take the attested epoch with the highest number | Rejected. In a network that grew from 10 to 20 servers, 4 colluders can attest an epoch of 10 holders with threshold 2 and any number, and then confirm an order themselves. |
| Require the registry's threshold | Rejected. It is too high after unrecorded departures, and after signing a higher `min_threshold` that is not yet in effect. |
| Rank epochs by (`threshold_serial`, threshold, number) | Chosen. The threshold falls only with the organizer's signature, so the ledger's epochs are increasing in this order, and outranking the current one takes t + 1 signers. One honest answer suffices. |

`coalition_cannot_confirm_an_order_with_a_forged_smaller_network` runs the first row's attack. If only the coalition is
reachable, the bound is the last imported membership, or else `min_threshold`. The
[chain of signer sets](signer-chain.md) has since replaced the ranking.

## Authorizing the monitor

A signed order could have served as the bearer's proof. But every server sees it, and could replay it to exhaust its
quota at the honest servers, which leaves only forged answers. The permit therefore names a transport key, and each order
includes a credential of its own. The cost is that an order is confidential, and can be submitted for only 30 days.

## Reachability and clock offset

Mesh connections show nothing about reachability: both ends dial, so a server behind a closed firewall is fully connected
and takes part in rounds, while its clients fail. Client connections are no evidence either, since a small network may
assign a server none. So each member dials two others per round, at distances that all members derive from the round.
Every member is then dialed exactly twice. With 20% of the members down, ten consecutive misses have a probability of
1e-7. The same connection returns the peer's clock, or fails with the version mismatch.

## Failures that the page hid

| symptom | cause | change |
|---|---|---|
| Green with "17 of 17" after 3 servers stopped | The list was the epoch's. | It is the ledger's list of admissions. A net loss within a day raises a warning. |
| Green for 40 s with 8 unreachable servers | The live count was the peers' connection count, which falls only after a timeout. | A member that fails the survey counts as failed at once. |
| A total outage left no trace | The history was in the servers' memory. | The monitor keeps its own, with every survey. |

A warning for any failed server was rejected: at 10% churn an hour, a network of 500 would never be green. The bound is 2% of the
members, which is any server below 50. An outage while no monitor runs still shows only as rounds without a record.

## The alerts

This describes commit e3cc622f.

### Monitor the network

| alert | severity | condition |
|---|---|---|
| Too few answers | critical | At most 2t servers answered, where t is the privacy threshold. No figures are shown. |
| Below the quorum | critical | Fewer servers are live than a round needs. If they are gone for good, [restart the network](../docs/restart.md). |
| Unreachable quorum | critical | Too few servers answer the monitor, but they report enough connected members. It ends once a later round commits, which a monitor with a history sees. |
| Stalled | critical | The last committed round is more than 4 rounds old, or as far [ahead of the servers' clocks](../docs/restart.md#decide). |
| Expired certificate | critical | The latest certified epoch is too old for clients and servers to use. |
| Clients refused | critical | Rounds commit, but the current epoch has no certificate, or a restart has superseded it. |
| No reading | critical | Too few servers hold the recent rows, or they have answered no polls in time for more than 4 rounds. |
| Storage full | critical | The servers refuse new mail. A warning starts when the minimum retention needs 80% of the budget. |
| Older rows | warning | Too few servers hold all rows, so older mail may be unreadable until they have repaired them. |
| Unreachable | warning | More than 2% of the members do not answer the monitor. They count as failed at once, unless rounds that need them commit. |
| Lost servers | warning | More than 2% of the members stopped within a day, and the monitor has not seen them replaced. |
| Near the quorum | warning | At most 10% of the members can still fail, or at most 4t are live. |
| Shrunk | warning | The members that are not absent are at most 4.5t, which is 10% below the size that set t, or at most 4t are live. It becomes critical when rounds stop. See shrinkage. |
| Aborts | warning | More than 2 of the last 20 rounds aborted. |
| Version or clock | warning | A server has another protocol version, or a wrong clock. |
| Suspended | warning | Clients await your decision. |
| Expiry | warning | The credential expires within 14 days. It lasts 365 days, or `--valid-days`, unless `network revoke --online-keys` ends it. |

The monitor trusts no single server. A figure is the median of more than 2t reports. Only the state of an individual server is its
own claim.

`members.txt` keeps the latest membership, and `members.txt.history` the last 1,440 rounds. With them the monitor follows the
network as long as one known address still has a server. At 500 servers and 10% churn an hour, `members.txt` grows by
about 48 KB an hour. Import it and sign a new credential every three weeks, which shortens it again. After that it stops
growing: each command downloads the rest from the servers, and each import covers three weeks and asks for a new credential.
