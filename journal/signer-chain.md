# Proving an epoch without the ledger

## The problem

A client, a joining server and the monitor accepted an epoch on t + 1 precommits of any admitted servers, with t bounded by
what they had seen last. The [review](invariant-review.md) and the [membership notes](membership.md) list three forgeries:
51 of 500 servers against a client last online at 250, more than t former servers against a new client, and a precommitted
epoch that was never decided. In the first two the forger names itself as all key holders, and reads recipients.

## Options

Sizes are for 500 servers. Only the chosen option was built and measured. The old attestation had about 36 KB per epoch.

| option | assessment |
|---|---|
| Ask several servers, and take the highest t | Useless against an adversary that controls the network. |
| Let the organizer's parameters expire | The offline key would have to sign every few hours. |
| A chain of consensus certificates | Long-term keys cannot be erased: 7 of 10 founders that are corrupted years later fork it from the genesis. |
| A new set of erasable keys with every epoch | Simple, but a stable network adds 26 MB a month, and an epoch can last 2 rounds, which is too short to collect 500 keys. |
| **Erasable keys, handed over when the membership has changed** | 36.2 KB per link (measured), and about 20 KB for an epoch without one. |
| The same with BLS multi-signatures and a Merkle root of the keys | An estimated 1 to 8 KB per link, by the number of absent signers. It needs a pairing library, and about 1 ms per signature. The next step if the chain's size matters. |
| A threshold key that is reshared | Constant size, but the shares of one old generation sign forever, and nothing dates them. |

## The quorum

A set must be unable to sign twice. After a handover with q of m signatures, the adversary can hold t corrupt keys and the
m - q keys of servers that vanished or were cut off. So q > (m + t) / 2: 301 of 500, or 7 of 10. Rounds need 374, and a
handover starts at a change of 10%, so the chain survives every loss of servers that rounds survive.

It does not survive every loss of disks. Mailboxes survive the wiping of 45% at once (5 of 10), and the chain of 40% (3 of
10). No key can both survive a wipe and be erased, and a lower quorum gives up the inequality. Beyond that, the organizer's
restart signs a new root.

## Details that the first design lacked

| problem | solution |
|---|---|
| An authentic but old epoch is as dangerous as a forged one, since its key holders may all have been captured. | Statements expire. They renew by themselves, so an epoch that cannot be replaced does not lock clients out. |
| Servers cannot refuse expired snapshots: after a long outage, wiped servers need one to form a quorum. | They accept it and vote, but join no attempt until a statement is certified, which a fork never achieves. |
| Collecting signatures off the ledger leaves no common moment at which keys are erased. | The certificate is a transaction. It costs one block per statement. |
| If all servers crash between two handovers, a link could be lost for good. | A server signs only with all links on its disk. |
| A key that is announced just before a crash of all servers could be erased as unused, and then enter a set. | A key's file is named by its position, so a restarted server announces the same key. |
| An unused restart order would move a verifier to a generation that never starts. | A root counts only once its set has signed. Servers erase their key for a restart at the next seal or commit. |
| A signer that left between signing a handover and its recording kept its key. Erasing on every graceful stop would destroy the quorum in a shutdown. | The signature replaces the key on disk before it is sent. |
| A tenth of the servers could report lost keys after every handover: 60 links in one round. A fixed spacing would delay the answer to real losses, and ignoring repeated reports would hide them. | A token bucket. Its longest delay, 3 rounds, is one that cheaters already get by withholding their keys. |
| Links with an older key of a member that announced none would keep that key alive. | Such a member is left out of the set. |

## Snapshots

At first a statement named only the validators, and a third of their long-term keys attested any later state. A review
broke that: the handover after the loss of 126 of 500 servers still lists them, so they and 41 members could replace the state
of every current server. Departed servers' keys also counted toward the proof of a decision.

| option | assessment |
|---|---|
| List only active members, and also count by the verifier's own membership | Protects current servers. A lagging one still falls to t cheaters and 25 servers that left after the statement. |
| Chain keys sign every block's state | One more message between all pairs per block, and the signatures must survive a crash of all servers. |
| **The statement names the whole state, and the snapshot carries the later blocks** | No rule beyond those of ordinary catch-up remains. By the encoding, 64 blocks add about 1.5 MB and 21,000 signatures at 500 servers. The limit of 64 costs one more statement per hour. |

## Revoked clients

Clients took the set of revoked clients from 7 equal answers, so 7 servers could block a contact for good, and hide later
revocations behind the inflated count. They now download the organizer's signed orders. A hash in the statement would have
delayed each revocation by a certificate.

## Returning clients

A client whose known servers have all left has nobody to ask. Since answers now verify from its own last set, any address
will do: `qpost client add-server` takes one from whoever offers it. The lab uses the same function.

## The rules in detail

This describes commit e3cc622f.

### On the ledger

The ledger issues a statement for each new epoch, and when the certified one is over `epoch_rounds` + 1 rounds or 64 blocks old.
Each server signs it once its own ledger has decided that block, and the next proposer records the certificate.

A handover is due when t changes, when 10% of the set are unusable or new, or when a certificate would not survive the failures
that consensus survives. It needs the announced keys of at least 3t + 1 members. Unless t has changed, there are at most 10
handovers at once, and then one per 3 rounds.

Consensus counts absent members, so the next set has every member, and any consensus quorum can certify. A signer that has announced
no next key is listed with its current one, and must *keep* that. It signs such a handover only after a quarter of a round without a
certificate. If a certificate has the signature of a kept key, the next handover is due as soon as that signer announces a key.

### Verification

A [verifier](../crates/qpost-protocol/src/chain/verifier.rs) starts from the checkpoint in its invitation, or else from a root,
and downloads the elements that it lacks. It accepts an authentic root of a higher lineage, and a handover with a certificate of
its latest set.

It accepts the epoch that the latest statement names, if the organizer has signed its parameters. t must be at least a fifth of
the key holders, `min_threshold`, and the t of the verifier's last epoch or invitation. An order that lowers the threshold
lifts the last epoch's bound. A later restart replaces it with its own t, only in its own lineage. A server drops it for every higher lineage. Nothing lifts the bound
of a new client's invitation.

### Snapshots

A server that is far behind gets a snapshot: the state of the latest certified statement, and each later block with the precommits
of more than two thirds of the members. Long-term keys thus never authenticate a state. More than two thirds of an old membership
can still fork the ledger from such a state, but no statement of that fork is ever certified.

A download has no overall timeout. A joining server gets the snapshot in chunks of 64 KiB, each within 30 s. While one download
runs, a server starts further ones at intervals that quadruple, so a slow sender only delays it.

After 512 blocks without a certificate, servers serve no verifiable snapshot until the next one.

### Cost

An element has 36.2 KB, and a certificate alone about 20 KB. A stable membership adds no element, and 10% churn an hour adds one or
two per hour. A returning client downloads up to 3 MB per round from one server.
