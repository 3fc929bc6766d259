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
