# Packing, turns and cancellation

## Problem

A cell carried one fragment, in the order of the outbox. So 100 short notes took 100 rounds, and an urgent note waited up to
16 rounds behind each long text. Nothing could be cancelled, and queued mail still went to a revoked device.

## Decisions

| topic | choice | rejected |
|---|---|---|
| Packing | A cell holds whole fragments for one recipient, at 35 bytes each. A test sends 100 notes of 80 bytes in 3 cells. | Cutting fragments to fill a cell: their borders would change between resends. Delta-coded headers: a second format, for half of the 35 bytes. |
| Order | The recipient whose previous cell is the oldest goes next, so a new one takes the next round. | Shortest first, which starves long texts. |
| Holding | Checked where each cell is chosen, so it covers resends, receipts and session requests. | A stored state, which each path would have to set. |
| Cancelling | The next message names the cancelled one's predecessor, and is resent if it was already submitted. | Raising the floor: an earlier message without a receipt holds it, and the recipient then waits for a retention period. A tombstone: it tells the wrong recipient that it was written to. |
| Blocking | Messages are stored but hidden. | Discarding them: later receipts would confirm mail that nobody can read. |

## Formats

No migration was needed. The encoding of an `Option` is that of a list of at most one, so released payloads and stored submissions
decode as lists. New state has tables of its own.

## Reconnecting the page

The page could have kept its token across a restart of the client. But any local program can listen on the port meanwhile, and would
receive the token and the draft. So the page drops its token at the first failure. It keeps a session key that it never sends, under
which the restarted daemon encrypts the new token. The encryption binds the port, so that a relay from the old port to a new one fails.
