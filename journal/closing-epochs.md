# Closing epochs

## Problem

A superseded epoch closed after 10 seals without one of its submissions, or after 40, and its keys were erased. A saved
submission whose committee had 9 members down for 10 rounds was thus lost, unless its sender came back to resend it. The
keys cannot stay forever either: with t + 1 of them, recorded traffic reveals recipients.

## Options

| option | result |
|---|---|
| A longer timeout | Rejected on paper. Every key would live as long as the longest tolerated failure. |
| Only releases: 9 members of every committee report that they hold nothing | Rejected on paper. One client keeps 15 honest members from releasing, with an invalid submission. 7 liars in any committee do the same, and a random 20% has them in 1.8% of the 500 committees. |
| Only attendance: 20 seals with 11 members of every committee | Rejected on paper. Under churn, an epoch ends because a committee has lost 5 members, who may never return. |
| Members report each submission that they hold | Not built. It does not remove the ambiguous case below, and clients would control the size of transactions. |
| Releases, then attendance, then a retention period | Built, and replaced: see below. Keys are erased 6 rounds after the next epoch starts, down from 10. A message survived 43 seals without 9 of its members, at 30 servers. |
| Attendance with a stricter test of each seal | Rejected on paper. It leaves the third case below. |
| **Releases, with the key holders' reports of undeliverable submissions, then a retention period** | No number of seals closes an epoch. With a client whose MACs are wrong, and 2 of 10 servers crashed, the keys are erased within 16 rounds. |

## Why attendance failed

A seal was attended if an input quorum took part and no committee lacked more than 4 members, and a net count of 20 closed
the epoch. A review found three ways to lose a saved submission:

1. The rule spent the committee's whole tolerance on absence. With one wiped member and 4 that are down, 10 shares exist
   and 6 are reachable, and the epoch closed.
2. Key holders that took part, but had lost their keys or denied their holdings, counted toward the quorum.
3. An adversary that stalls honest leaders lets cheaters lead 20 seals in a row.

Each is a seal that says nothing about the submission. A key holder that has the pieces of 11 members and cannot open them
knows something about it, and so does one that has heard from every member. Among t + 1 such reports one is honest. They go
to the members and not to the ledger, so clients do not control the size of a transaction.

The price: 7 cheaters in a committee now keep an epoch open by withholding their releases. Before, they also had to miss
the shuffles.

## What cannot be decided

If 6 members hold a submission, 4 have nothing and 5 are absent, it is either saved and valid, or the work of a client
that gave garbage to 6 members. No rule can tell them apart before the 5 return. The ledger keeps the keys, for one
retention period at most, and the organizer can end the wait by revoking the absent servers. One absent member is enough, if the
4 that claim to have nothing may be lying. So a client could keep every epoch open under ordinary churn.

Erasure therefore does not wait for closing. A key holder replaces its epoch key by the link keys of the clients for which
7 members of a committee are silent or list a pending submission. The 7 honest holders of a saved submission are always
one or the other. In the test with one bad client among three, only that client's link key remains. Two details: a member
that does not know the successor counts as silent, since it may still accept submissions, and a batch must name the clients
whose old submissions it defers.

## What failed

The first run of that test lost nothing and delivered nothing. The 9 servers returned together, connected to each other by
their old membership, and never asked to join, because more than t peers counted as being connected. A server whose ledger
has stalled for 3 rounds now needs a consensus quorum of peers.

## Consequences

- The limit of 32 open epochs stopped new ones from starting. It is now 1,024, and closes the oldest. Each costs the state
  its list of key holders and about 120 rounds of outcomes. The time per block at that limit was not measured.
- By calculation, 650 open epochs and 30 days of outcomes take 55 MB, and a snapshot's frame had a limit of 38.7 MB. The
  limit is now 128 MiB, and the oldest epochs close before the state exceeds it.
- The ledger kept all outcomes since the oldest open epoch, which would be 27 MB after 30 days. It now keeps those of each
  open epoch's own rounds. That needs a last round, so a member refuses submissions once its ledger is 60 rounds old.
- Closing used to tell the sender to resend. Now 10 seals do, in any epoch, while the submission stays pending. If both
  copies are delivered, the recipient drops the second.

## Limiting the rate of new epochs

The size limits close the oldest epoch, and Byzantine servers could reach them at will. In a test in which one of 10 servers reports a lost
key every 2 rounds and nobody releases, a pending submission was dropped by round 2,136 of a retention period of 43,200.

| option | result |
|---|---|
| Start no epoch at the limit | Rejected on paper. Byzantine servers would stop key rotation for a month, and churn would strand all mail. |
| A rate per commit, the unit in which epochs close | Rejected on paper. The bound is exact, but stalled commits would lengthen an epoch beyond the 13% of departures that its shares survive. |
| A minimum lifetime once many epochs are open | Rejected on paper. One bad client keeps them all open, and no burst would be left for a real failure. |
| **A token bucket over the open epochs: 64, and one per 48 minutes** | At most 964 start in 30 days, and the submission stays pending. It needs no new state. |

The bucket delays only the renewals that servers can cause: for a changed membership or code, or a failing committee. It never delays
`epoch_rounds`, a change of t, an order, or the replacement of an epoch that honest members alone could not use. An epoch that takes the last
token includes the inactive members. Otherwise a Byzantine leader could omit 126 honest servers from it for 48 minutes, and stop all polls.

The limit on bytes needed a second change. With 500 servers, 5,000 clients and a rejection in every round, 964 epochs and their outcomes
take about 114 MB by calculation, and 95 MB are allowed. Overdue rejections only prevent replays, so at that limit they now join the
delivered submissions. That leaves 87 MB, and a test checks that no epoch closes.

The price: once Byzantine servers have emptied the bucket, an epoch outlasts a mass failure by up to 48 minutes instead of 2 rounds. If t
key holders withhold and over 13% more are gone, the submissions of that time wait for them, or for their senders to resend.

Both size limits remain, because a snapshot must fit its frame. They can still close an epoch before a retention period has passed, if all
later ones stay open too, and:

- the period has over 1,024 scheduled epochs, or is longer than 32 days;
- over 60 epochs in it start for orders, changes of t or mass departures; or
- the network is about a tenth larger than 500 servers and 5,000 clients.

## The rules in detail

This describes commit e3cc622f.

### Epochs

An [epoch](../crates/qpost-protocol/src/epoch.rs) fixes t, the lanes, the parameters, a coin, and the active members as key
holders. A new one starts after `epoch_rounds`, when 10% of the key holders are unusable or new, when t, k or the parameters
change, when a key holder is revoked, or when a committee can no longer save. An epoch lasts at least 2 rounds, or 1 if too few of its key holders are active, and accepts
requests through the third round of its successor. A member saves no submission if it lacks its key of the epoch, or if fewer members
than the input quorum have theirs.

A rate limit keeps Byzantine servers from reaching the limits on open epochs. Among open epochs, it allows 64 at once, and then
one per 48 minutes. It never delays an epoch for `epoch_rounds`, a change of t or an order, nor the successor of one that honest
members alone cannot use. The last epoch before a delay includes the inactive members, so that a leader cannot leave honest
servers out for that long.

From 992 open epochs, or 31/32 of their size limit, an epoch is replaced only for an order, a change of t, or if it is unusable.

### Closing

A superseded epoch stays *open*, with its keys, while a saved and valid submission of it can be pending
([closing.rs](../crates/qpost-server/src/ledger/closing.rs)). A round is *overdue* once the latest 10 commits are all of that
round or later ones.

A key holder *releases* the epoch once the successor is 5 rounds old, it stores no deliverable submission of it as a committee
member, and each pending one that it has verified is overdue. A commit closes the epoch in any of these cases:

| condition | reason |
|---|---|
| Every committee has fewer than 7 members that have neither released it nor been revoked. | Nothing can be reconstructed. This is the usual case, after 6 rounds. |
| Fewer key holders than the input quorum are not revoked. | Nothing can be shuffled. |
| A retention period of commits, and at least 1,440, have followed it. | The absent servers count as gone. |

No size limit closes an epoch. A snapshot must fit its frame of 128 MiB, so servers refuse submissions while over 32 open epochs and
their outcomes exceed about 91 MiB.

### Undeliverable submissions

A submission that was never saved, or that most key holders cannot open, would keep its epoch open. A key holder therefore reports
one to its committee if the pieces cannot reconstruct it, whatever the silent members hold
([undeliverable.rs](../crates/qpost-server/src/entry/undeliverable.rs)). It reports none that it has verified, or whose search
it has cut short. After more than t reports, a member no longer waits for that submission, but forwards it until the epoch closes.

### Restricted keys

If an epoch is still open 8 rounds after its successor starts, a key holder erases its epoch key, and keeps only the link keys
that it can still need ([retention.rs](../crates/qpost-server/src/entry/retention.rs)). Those belong to clients with a
committee in which 7 members are silent or hold a pending submission. An epoch key that a more recent epoch uses stays whole.
