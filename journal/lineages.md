# One order of lineages

Written by a model. Another model reviewed the design and the code.

## Problem

Release 0.3.0 had two kinds of restart. Servers compared heights, clients generations, and thresholds serial numbers, and the three
orders could disagree (L60, H149, H82). A root expired, so a majority that outlived it never joined (L156), while an offline client
still accepted an unused one (S11). Each consumer of rows inferred from a truncated log what had been rolled back (L137).
The scenario `overlapping-restarts` also found H182: a server that joined a shorter lineage kept its dropbox's first retained row in
memory, and so silently skipped every row that it was given.

## Decisions

**A lineage is one integer.** The first design was the tuple (number, order hash, base height, base hash). But `ChainPosition`,
`ChainVerifier` and checkpoints are inside signed tokens that cannot gain a field, and votes, the write-ahead log, result files and
submissions would each have needed the tuple. One `u64` that is also the first height, stage and epoch number binds all of them with no
new field. It stays below 2^53, because a Prometheus gauge near 2^62 would not show a rise of the height.

The price is probabilistic uniqueness. Two copies of the directory collide with probability 2^-21 if their surveys end in the same second,
and 2^-31 if both follow the same future lineage. No adversary draws these values. A founder signs one start per value, so two starts
of one order cannot collide. A server whose height has overtaken a higher lineage stays fenced until the next restart.

**A change of lineage restarts the server's tasks**, and the mesh connects only equal lineages. The alternative was to name the writer in
every repair message and to reset each cache. H182 is the kind of bug that this would have left: nobody had listed that cache.

**The pause stops polling the consensus engine.** That is the same as a suspended process, which the engine already survives. Abstention
alone would still apply blocks, so that no founder's ledger would match the base.

**Pending submissions are rejected all or none, by precommits.** Counting announced results covers only the first unknown block, and
their content is not on disk. Precommits are in the write-ahead log, and without a decided next block there is no later one.

**The activation key is also the static key of the connection**, so a replayed request cannot pause a founder, and no nonce is needed.

**The permit, not the parameters, lowers t.** Later orders inherit parameters, so an unused restart could otherwise lower the bound.

**No server abstains for a served round.** One wrong clock would stop it for as long. The stored round counts only under a current
certificate, which is also the limit of what clients use.

## Doubts that were settled later

| doubt | finding |
|---|---|
| A crash ends a founder's pause. | Real, and wider: the denial of a founder that never signed counted too. Only signers count now, with a report from after the signature, and their pause is stored. |
| A founder signs any value of the rejection flag. | Real. It now checks the order and its own fence. The other founders' reports remain the submitter's duty, who can already discard anything. |
| The poll transcript lacks the lineage. | Real, because polls and preparations have stage 0. No pad was at risk, since a fetch binds its epoch, but a signed dealing was valid in two lineages. |
| Fenced servers abort an attempt in every round. | Real. They start none now. |
| `restart sign` warns of a voided order with identical parameters. | Real. It compared serials too. |
| Two restarts by 0.2.0 leave stale rows. | By the code, no: such a restart counts as the writer of every row. |
| A restart omits imported revocations of unknown invitees. | Intended. That part of a members file is unsigned, and the servers keep the orders themselves. |

Five further leads came from single runs on code that lineages have replaced, and were dropped without a reproduction.

## Tests

Of the scenario's first 123 seeds, 3 failed. In two, a client's epoch had only revoked servers, whose refusals ended its search. In one,
a crash left the request schedule in a superseded lineage, whose first retained row then expired a cell of the new one.

Fourteen rules were disabled one at a time, and each time a test failed. The merge of two halves still passes without the server's call of
`Mesh::set_scope`, which has [its own test](overlapping-restarts.md#removing-each-rule).

## Not built

- `submit` keeps no copy of an activated certificate. Distributing it later would fence a network that has resumed.
- A founder that has committed since its signature does not install the start, even if the lineage needs it for a quorum. The next
  restart then continues its longer ledger.
- A range that is no longer voided drops all later rows too. If the range is recoverable again, its holders normally have the later rows.

## The rules in detail

This describes commit e3cc622f.

### Restarts

A *lineage* is the history of the ledger that the genesis or one [restart](../docs/restart.md) begins. Every party orders ledger states by
lineage and then height, and by nothing else. The schemas are in [lineage.rs](../crates/qpost-protocol/src/lineage.rs) and
[restart.rs](../crates/qpost-protocol/src/restart.rs).

A restart's lineage is the Unix time of its survey in seconds, times 2^21, plus a random value. It also exceeds every lineage that
the organizer's directory or the survey shows with the organizer's signature. It is the first height, stage and epoch number, so
votes, stored shares and submissions of one lineage are invalid in every other.

### The survey

Each server reports its state, its data, its fence and a fresh *founder key*. It erases that key once its ledger commits a round
outside an outage, which voids every order that names it. An outage is a time in which no epoch can be certified, too few servers
hold the rows for a repair, or the ledger is ahead of the clocks.

The survey verifies the latest state of each lineage, and [selects](../crates/qpost-admin/src/restart/selection.rs) the one with
the most recoverable rows. A row is recoverable if k + t servers hold it with the same writer and code, in whatever lineage. A lineage
with over t revoked signers ranks last, since seized servers could add rows. A state without a proof needs the reports of more than t
servers.

### The start

The order names the *founders* with their keys, t, the selected state, and what is discarded. The organizer signs its hash in a
*permit*, with the public half of a one-time *activation key*. Only the order's file has the secret half.
[`submit`](../crates/qpost-admin/src/restart/submit.rs) authenticates its connections with it, and runs these steps:

1. If a founder has a certificate of this order, continue at step 5.
2. Each founder stops its ledger for 3 rounds, and at least 60 s. It reports its state, and whether it has precommitted a later block.
3. The *base* is the latest reported state of the selected lineage. Each founder with another state verifies its proof.
4. Each founder fsyncs and signs the start, unless it has a later state of that lineage, or has signed a later start. That renews
   its pause, which then outlasts a crash. Over two thirds of them, and then the activation key, make the *start certificate*. A further attempt uses the next of 16 lineages.
5. Each founder stores the certificate, and installs the new state unless its ledger has committed since it signed.

The submissions that are pending in the base must not be shuffled twice. The start rejects all of them if the survey has found
another lineage that is higher or has further rows. It also does so if a later block may be decided: the members that have not signed,
have lost their logs or have precommitted one are a consensus quorum with t others. That takes 234 such members of 500.

### Fences

A start certificate is the root of its lineage's [chain](../docs/protocol/chain.md), and names no address. Every server and client stores the highest
that it has verified, its *fence*, and never uses a lower lineage again.

- The mesh connects only servers of one lineage. Servers outside it exchange fences whenever they meet, even if they are revoked.
- Members dial absent and departed servers. Founders also dial the revoked and forgotten ones that a restart has left out or named as founders.
- Every server exchanges fences hourly at the rendezvous names.
- A fenced server answers clients only with the certificate. A client passes its fence to each server that offers it a lower epoch.

A fenced server keeps its data. It [installs](../crates/qpost-server/src/membership/later_lineage.rs) the higher lineage if that has
all of its rows, is running, or has run and counts it as a member. It then restarts all of its tasks. Any lineage can be a later base.

### Rounds

A client uses no round twice. While its ledger is stalled and its certificate current, a server therefore stores the highest round of
its clock. If the (t + 1)-th highest of those, or the ledger's round, is ahead of the survey, the order moves the start of round 0 back.

### Restarts by earlier releases

Their lineages are below all others, and fence nobody. A party follows such a root only once its set has certified an epoch. It
refuses one of 0.3.0 after that root's expiry, and one of 0.2.0 once it has seen the upgraded network. A restart by 0.2.0 counts as the
writer of every row, so clients read their retained mail again and senders resend.
