# One set of permanent statements

Models designed, built and reviewed this. [The protocol page](../docs/protocol/restart.md#permanent-statements) specifies the result.

## Problem

Facts that must never be undone lived in a ledger that a restart rolls back. Each kind had its own repair: two files on servers, each with a
loop, three ranks of pending orders, and a copy of one's own slot assignment. Three bugs remained, each shown on processes or in simulation:

| id | failure | cause |
|---|---|---|
| S163 | Eleven revoked servers confirmed a `revoke-online`, and the client worked in the restarted network, in 3 of 3 runs. | Servers repeated orders only after installing the restarted ledger, which revoked ones never get. |
| S143 | Returning servers could not repeat an order whose key the restart had revoked. | The ledger refused every order of a revoked key. |
| H80 | A slot's server with an old `identity.key` could not join. | The restart had discarded its assignment. |

## Orders of a revoked key

| option | result |
|---|---|
| Refuse them | S143: a seized device works again. |
| Apply them with t + 1 attestations | Built for 0.3.0, and discarded. A majority that is cut off accepts the thief's order and attests it, and the revocation was permanent. |
| Attest only orders from before the key's revocation | Not built. The thief also acts before the revocation, and the ledger keeps only the latest such time. |
| Apply them with attestations, but reversibly | Chosen. Nobody but the organizer can tell the two kinds of order apart, so the organizer decides. |

The plan was that a key's revocation lists the orders to keep. An ordinary revocation by the organizer in the same file says the same, and
needs no new type. Keeping all imported orders by default was rejected: an import after the theft would make the thief's orders permanent. For the
same reason a restart, which used to sign imported revocations as the organizer's own, now signs suspensions.

A reinstatement could void the orders before its signing time. But a key that was issued between the revocation of the old one and the
reinstatement could then never revoke that client. It names the time of the keys' revocation instead.

## Certificates

| option | cost, calculated for 500 servers | decision |
|---|---|---|
| The block's precommits | No messages, but up to 1 MiB of block per order. A server that took a snapshot has none. | Rejected |
| Attestations on the ledger | 19 KB per order in every state hash and snapshot | Rejected |
| Exactly t + 1, outside the ledger | 10 KB per order. One revoked witness, or a rise of t, voids it. | Rejected |
| 2t + 1, outside the ledger | 19 KB per order on disk, and 1,000 messages of 100 bytes and 201 verifications per server | Chosen |

The file is rewritten whole: about 2 MB after a key has used its default limit of 100.

The design admitted an online order to the set only with its certificate. Taking it from the server's own ledger gives the same bound, and also
keeps an order whose attestations a crash has interrupted.

## Slots

Offers do not fix H80's test, in which no copy of the assignment survives. Its earlier entry argued that admitting a server without one
would admit a replaced server too. That is no loss in a slot without any record, which accepts the replaced server's own old assignment. So a restart
registers the operators' keys, and a missing assignment counts as the oldest.

## Clients

A client counted revoked identifiers against the ledger's count, which a reinstatement breaks. It now counts orders. Confirming every page by t + 1
identical copies would be one code path, but costs up to 17 downloads where the organizer's signature needs one. So a client does that only
once the list has a reinstatement.

Clients hold no certificates: 19 KB per order for each of 5,000 clients would help only if all servers and the log are lost, and the key is revoked too.
They now keep the organizer's orders too, because an old copy of its directory can sign the restart. They used to submit their orders at each start, which
would then cost 600 bytes per revocation forever, so they record the lineage that has them.

## A test that could not pass

S163's expected failure checked the last round in which anybody had submitted. With both clients silent, that was a round from before the revocation,
so it still failed after the fix. It now checks only rounds after the revocation.

## Removing each rule

Each of these 17 changes was made in a temporary build, and failed the named test. The one of the agreed page passed at first, because the test checked only the revoked client.

| removed | failing test, abbreviated |
|---|---|
| Offers | `online_revocation_that_a_revoked_majority...`, `online_revocation_that_only_revoked_servers_hold...`, `single_revoked_server_offers...` |
| Offers to servers that introduce themselves | `revoked_servers_offer_a_revocation_although...` |
| Clients' copies | `client_offers_a_revocation...` |
| The file | `postponed_revocation_of_a_server...` |
| Proposals | `majority_that_joins_a_restarted_network_repeats_its_later_parameter_order` |
| Slot statements | `single_revoked_server_offers...` |
| Registered operator keys | `slot_server_with_only_a_released_identity...` |
| Attestations | `returning_servers_repeat_an_online_revocation_whose_key...` |
| Over t witnesses; only unrevoked ones | `order_of_a_revoked_key_needs_over_t...` |
| The limit of certified orders | `certified_orders_of_an_expired_key...` |
| Reversibility | `revocation_of_a_key_suspends_its_clients...` |
| The refusal of voided orders | `clients_have_the_same_state_after_every_sequence...` |
| A restart's suspensions | `restart_keeps_an_imported_online_revocation...` |
| The agreed page; the stored count of orders | `t_servers_cannot_reorder...` |
| The signatures of that page, which the first version omitted until a model's review | `all_servers_together_can_neither_forge...` |

## The rules in detail

This describes commit e3cc622f.

### Permanent statements

A [restart](../docs/restart.md) can discard blocks. Revocations, slot assignments and parameter orders must outlast that, so each server keeps
them as signed *statements* in one grow-only set, outside the [ledger](../docs/protocol/ledger.md).

| statement | signer | the set keeps | enters the set |
|---|---|---|---|
| A revocation, suspension, reinstatement, key registration, or list of rendezvous names or [announcers](../docs/protocol/groups.md#announcements) | The organizer | All | On receipt |
| A parameter order | The organizer | The highest serial | From the server's ledger |
| The revocation of a client | An online key | All, with certificates | From the server's ledger |
| A slot assignment | An operator | The latest of each slot | From the server's ledger |

The ledger's limits thus bound what a delegated key can add.

### Offers

After each block, a server proposes the statements that its ledger lacks and allows. The removal of a server can wait for a commit or for
further members, and so can a higher threshold.

A server whose ledger is superseded, or has had no block for over 3 rounds, offers its set to up to 4 servers per round: those that have
introduced themselves, and its disconnected members and former members. It sends identifiers, and then up to 128 statements that the receiver lacks.
It offers nothing to a server that its ledger has revoked, because statements have names and addresses. A receiver takes two offers per round
and identifier from any holder of a server admission, even a revoked one, and verifies each statement.

Clients keep the revocations of clients that they download, and submit them once after each restart. A restart order has the organizer's own
revocations, those in the log of `revoke-online`, and a suspension for each imported one.

A discarded slot assignment returns without its server, which counts as departed until it joins. The server that it replaces loses its
membership. A restart also registers the operators' keys. A slot that has had no server then admits one that has lost its assignment,
until any assignment replaces it. As for any slot, the expiry of its grant does not apply.

### Certificates

An online key's order has no trustworthy time, so a ledger refuses it once the key has expired, is revoked or has reached its limit.
Each server therefore signs an *attestation* of every such order that its ledger has applied, and collects 2t + 1 of them from the members.
It collects more if t rises or a witness is revoked.

A ledger accepts the order in spite of its key with the attestations of over t members or former members that are not revoked, up to twice
the key's limit. It checks that once, so no later change of t or of the witnesses unblocks a client.

### Suspension

A client's state depends on the set of applied orders, and not on their sequence. The first matching row applies:

| orders for the client | state |
|---|---|
| A revocation by the organizer, or any from before the [checkpoint](../docs/protocol/ledger.md#the-checkpoint) | Revoked permanently |
| One by an online key that is not revoked | Revoked |
| One by a revoked online key, or a restart's suspension | Suspended |
| None | Admitted |

A *reinstatement* names a client and the time of a revocation of the online keys. It voids the orders of the keys that were issued before that time,
so a later key can revoke the client again.

Clients download an append-only list, whose last order for a client states whether that is refused. Statuses and mailbox replies count its
orders. No signature proves their sequence. Once the list has a reinstatement, a client therefore accepts a page only if t + 1 of up to 32 random
key holders, or a majority, have sent it identically. It also verifies each signature, so a colluding sample can at most repeat an
earlier state of a client that the organizer has once reinstated.
