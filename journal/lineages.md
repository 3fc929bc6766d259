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
