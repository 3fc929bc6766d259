# Designs of the write path that were not built

*Written by a model. The arguments are no proofs.* [wide-lanes.md](wide-lanes.md) has those that were built.

## Three ways to make the rows

Prototypes ran on the real layers and openings, in memory, with 200 servers, 2,040 bodies, 34 lanes and k = 24. Every sender of a quorum sent its shares, so
the rows cost more than with checksums. One symbol of each design was compared with today's, except that the merged one only measured bytes. Figures are MB per mean server.

| design | second stage or masks | rows | total | senders of the rows | exchanges |
|---|---|---|---|---|---|
| Reshare the second stage, then open to each server | 1.08 | 1.27 | 2.35 | 114 | 3 |
| Open the masked product straight into the dropbox code | 1.03 | 2.09 | 3.12 | 187 | 3 |
| The same with 24 lanes | 1.55 | 2.64 | 4.19 | 167 | 3 |
| Rows through 180 decoders, of which 130 suffice | 1.08 | 0.22 + 0.54 | 1.83 | 114 | 4 |
| Rows from two merged sets of lanes | 1.08 | 0.83 | 1.90 | 148 | 3 |

**The direct opening fails.** It was expected to save 1 MB. But each product needs a zero mask, and verified masks cost as much as the stage that they replace. The opening
has twice the degree. It also needs 187 of 200 servers after the commit, when a failure can no longer be retried, so the stage would have to remain as a
fallback. Masks that are dealt with the product's degree would be cheaper, but their check needs 95% of the servers.

**Decoders** work. With checksums, and a code that tolerates t wrong decoders, they save a calculated 0.22 MB at 500 servers, or 1% of a round. Their further exchange
costs about 0.1 s of CPU, or over 2%, and delays the mailboxes and polls by a hop.

**Merged rows** save the same 0.22 MB, or 1.2 at 1,000 servers, without an exchange. They are the best remaining step. They need a second set of lanes in the stored bodies, their
tags and their recovery, and a split of the codeword at the boundary. Thirteen Byzantine senders could make every server request the unmerged shares too.

## Checks that travel with the next dealing

A server would multiply and deal before the previous check has verified its shares. That is sound, but syndromes are opened without a mask. In a toy model, one receiver that accepted one victim's
dealing revealed the secret in all 1,000 trials. Privacy would thus rest on a rule in every path that accepts a dealing, including pulls and reserves.

The gain was estimated at six exchanges. Three of those were had without the risk: the bodies and the mailboxes now share a layer, and the cell identifiers need no broadcast. Of
the five checks that remain in a shuffle, only two are candidates:

| check | why it cannot travel with the next message |
|---|---|
| Input | One client could waste the first stage in every round. |
| First stage | The constraints are opened next. |
| Addresses, results | They can. |
| Test of products | Its value is opened next. |

Those two would save a calculated 0.2 s of CPU and 0.04 MB at 500 servers, and two hops. That does not pay for the risk, so it was not built.

## Removing dummies from storage

No design does that and keeps every promise.

Take two histories with the same presence. In one, every cell is a dummy. In the other, every client sends real mail to recipients that stay away for the retention period, and
then leaves. All of that mail is saved, so the servers must store it. A coalition's view must be the same in both histories, and it includes the size of its own shares and
of its repair traffic. The coalition can be any fifth, so no server stores less in the first history than in the second.

Every scheme must therefore give up one premise:

| premise | scheme | what is lost |
|---|---|---|
| The view is independent of mail. | Compact the real cells under secret sharing, to a shared capacity | Colluding clients measure the honest volume by filling the rest. |
| A client may save a cell in every round. | A quota of archived cells per sender | The rate to absent recipients |
| Saved mail needs no sender. | A sender overwrites its confirmed cells, and refreshes the others. | The rate to absent recipients again, since a sender that leaves must leave all of them stored |

The argument leaves the redundancy open. A server stores 1/72 of the rows where 1/300 would survive the same faults, because the code's degree adds to that of a reply. Old rows
in a wider code would cut repair in proportion, but only much narrower fetches could read them.

## On paper

| option | MB at 500 and 1,000 servers | why not |
|---|---|---|
| Clients share alternate tiles at two sets of lanes, and the input layer merges them. | -0.31, -2.0 | With syndromes it needs 416 dealers. Without, a client and a Byzantine leader could make the later check accuse honest dealers. |
| Four sets of lanes for the digits | -0.12, 0 | Four factors in each equation, and two more products in the first stage |
| Stored mailboxes at two sets of lanes | -0.03 | They are now reshared in only one round of eight. |
| Deliver the upper 798 sums in every fourth round | About -0.5 | Until then they exist only as a product, which the crash of 30% loses. |
| Bodies with 112 lanes | -0.34 | Their 312 holders would not survive that crash. |
