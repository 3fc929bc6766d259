# Rendezvous names

Written by a model. Another model reviewed the design.

## Problem

At 10% churn an hour, a client that is away for days can return to a network of which it knows no address (H7). Two parts of a split
network can forget each other in the same way. Both need an address that outlives every server.

## How clients learn the names

| option | finding |
|---|---|
| A request of its own, after a version in the public status | A new request, a field in every acknowledgement, and a committee can conceal it. Not built. |
| A field of the parameters | Their signed bytes are frozen, and an order for names would repeat every unsubmitted change of t. Not built. |
| A field of the epoch | Chosen. No request is new, and backups, members files and the organizer's import get it without code. It costs at most 1.1 KB per epoch. |

The first version read the names only from the current epoch. The review noted that a restart from an earlier base then erases them,
just when a client needs them, so the client also stores the latest list.

## How tokens carry them

A field of its own would have changed six kinds of token and both identity files. All of those already have a list of endpoints, and all
of their users already run the discovery handshake at an address whose key is wrong. So a name is an endpoint with the key zero, which
`connect` refuses without dialing. Giving it the public discovery key instead was rejected: one missed check would have sent a client's
identity to whoever owns the name.

## Fences

Running the discovery handshake hourly passes a fence in only one direction: a server of the higher lineage accepts no proof of the lower
one, and a stalled part has no proof at all. The exchange is therefore anonymous. It reveals nothing new, because the discovery
handshake already gives the certificate to anyone.

The higher part does not introduce itself to a server that it has fenced there. That server is unauthenticated, and may be revoked.

## Not built

- Names in the genesis. It shares its encoding with that of 0.3.0, and `network found` recommends the order instead.
- A larger quota of anonymous proofs. 32 pages are already 13 MB per round that anyone can request, so a name needs several addresses.

## The rules in detail

This describes commit e3cc622f.

### Distribution

The order is a permanent statement. The ledger keeps the list with the highest version, which is at least its signing time,
and starts an epoch that contains it. Clients and monitors thus learn the names from a download that they make anyway. A client keeps
the latest list, even if a restart returns the epoch to an earlier one.

Invitations, operator grants, orders and monitoring credentials carry the names in their lists of servers, as entries without a key.

### Discovery

1. The initiator resolves a name, and tries up to 8 of its addresses in random order. A client with a proxy passes the name to that.
2. It connects with a random key, and asks for the [chain](../docs/protocol/chain.md) from the last element that it has verified.
3. The server sends a page of the chain, and its transport key signed with its key of the latest signer set.
4. If that set's statement has not expired, the initiator connects to the transport key, and only then identifies itself.

The same steps find a server that has replaced a known one at its address. A server sends 32 such pages per round, of about 400 KB at
most. A running client or server continues a longer proof at its next attempt.

| party | uses the names |
|---|---|
| Client | Whenever it asks for the epoch, and no known server answers or has an unexpired one |
| Server without a ledger | After each failed pass over its known servers |
| Server that is fenced or cut off | At intervals that double from 1 to 16 rounds |
| `network status`, `submit` and `revoke-online` | If the known membership has expired, or at most 2t + 1 of it answer |

### Fences

At its start and then hourly, each server exchanges [fences](../docs/protocol/restart.md#fences) with the hosts behind each name. After a failure it retries
with backoff. Neither end is authenticated, since a start certificate authenticates itself. So if two parts of a network
both reach a name that points to either of them, the part with the lower lineage stops. It joins the other once a name points to that.
