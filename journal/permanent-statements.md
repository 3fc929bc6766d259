# One set of permanent statements

Models designed, built and reviewed this. [The protocol page](../docs/protocol/statements.md) specifies the result.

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
