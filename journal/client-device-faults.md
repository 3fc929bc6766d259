# Slow links, second copies and damaged pages on a client

## Slow links

At 16 kbit/s and 60 s rounds, a client sent but never received. Its fetch followed its submission and missed the deadline. After
0.1 rounds without acknowledgements, it also sent each member its share directly, which queued more bytes than the upload itself.

| option | verdict |
|---|---|
| All clients send at 0.4 | Mail queued in the following third of a round waits a whole round longer, for everybody. Not built. |
| A setting for slow links | The user does not know the rate. Not built. |
| **Send the fetch first, 1.5 measured upload times before the deadline** | The time to the first acknowledgement depends only on the link and the servers. |

The direct shares now wait for the measured time too, and are omitted once an upload takes 0.2 rounds. Through a proxy that
scaled 16 kbit/s and 1 s round trips to 6 s rounds, a client of 10 servers uploaded 55, 48, 33 and 33 KB in its first four rounds,
and had its mail by then.

Downloads had the same flaw. A request went to a further server every 3 s, so 16 copies of a directory page shared one slow link, and
all timed out. Both timeouts now start again while bytes arrive.

## Two running copies

The refused copy moved to its next committee, which saved its submission too. Both then sent from one forked ratchet without a warning.

| option | verdict |
|---|---|
| Exit at the first refusal | A restore causes one refusal, and one server could stop a client. |
| A lease on the ledger | A transaction at every start. |
| **Stay with the committee, count refusals, and hold mail** | Two by the committee or six by gateways, within 10 rounds. The gateways cover copies that use different committees. |

The copy that always arrives first is not told.

## A damaged page

With one-phase commits, recovery cannot tell a damaged page from a torn commit, and discards the commit. Every commit now has two
phases, which costs a second fsync. A store that 0.1.0 left after a crash still has that ambiguity once, and the daemon logs it.

A wrong guess: that every page of zeros can read as zeros, as `redb` requires of new space. `redb` panics if a page in use does. Only
pages that were added since the opening now read as zeros.
