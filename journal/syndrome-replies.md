# Syndrome replies

A model designed this, a second reviewed the design, and a third wrote the algebra. **No server or client uses it yet.**

## Problem

Servers choose a [width](whole-rows.md) for each attempt. With fewer repliers they need narrower batches, which multiplies the work of a fetch by two to six exactly when capacity is lowest.

## Idea

A reply is a polynomial P of degree below q = 2t + 2c + k - 2, for a batch of c lanes. Each term has two selector elements, and a dummy's selector is zero in its lanes, so those
are double roots of P. With r real lanes, q - 2(c - r) shares determine it. Only the client knows r, so the gateway has to compress the shares without it.

For a set S of repliers, let Z vanish on S and V on the lanes. Syndrome e is the sum over S of y a^e / (Z'(a) V(a)^m), where y is the share at point a, and m is 1 or 2. Those are the residues
of x^e P / (Z V^m) at S. For e < |S| + mc - q the function falls fast enough that all its residues sum to zero. Dummy lanes have no pole. So the syndromes depend only on m unknowns per real lane, and one per wrong
share in S. The gateway takes m = 1 from q - c/4 repliers on, and at most q - (m - 1)c of them, so there are at most c syndromes: the download does not grow.

The client divides the repliers' checksums by the squared polynomial of its dummy lanes, and locates the wrong shares in the quotient.

## Decoding without a linear system

The design solved a system of mr + w unknowns by elimination. But the polynomial L with m-fold roots at the real lanes and simple ones at the wrong shares cancels every unknown, and L / (x - l) all but
the value at lane l. Its coefficients are thus the weights of that lane, up to a known factor. That takes one synthetic division per lane and one matrix product, and has no pivots.

If all repliers lie on one wrong codeword, the gateway locates nobody. The client then decodes that codeword's lane values, and computes from them the further syndromes over all repliers.

## Results

`cargo test -p qpost-reading` scans random windows with the product's codes, and puts every wrong share into S. For 500 servers, each count decodes and the next one does not:

| repliers | wrong shares | real polls from both parts | from the first |
|---|---|---|---|
| 448 | None | 12 | 6 |
| 405 | None | 10 | 6 |
| 360 | None | 6 | 3 |
| 315 | None | 3 | 3 |
| 282, and 281 | None | 1, and 0 | 1, and 0 |
| 450 | 55 random | 2 | 0 |
| 450 | 37 on a codeword | 8 | 0 |
| 500 | 100 on a codeword | 2 | 0 |
| 500 | 100 random | 0 | 0 |

The design expected 3 for 55 random shares, with some of them outside S. The last row needs narrower batches, which the same code decodes: a seeded test covers every batch size for 5 to 200 servers.

Another test builds the error with which 79 colluders among 360 repliers learn from a successful decoding that column 3 is real. **So no request may depend on a decoding.**

## What remains

| step | where |
|---|---|
| Attempts answer one batch per fetch, and the manifest loses its width. Further batches become a request in the header, with their own pads. | `pipelines/poll`, `poll/scheme.rs` |
| The gateway drops the shares that it locates, and sends the syndromes in two parts, zeros for the missing ones, the repliers in the order of S, and one checksum per key holder. | `reply/polls.rs` |
| The client subtracts its pads' syndromes and checksums, and decodes outside the connection's task. One fetch gives at most one reading. | `qpost-reading`, `session/reader.rs` |
| A secret limit on real polls per batch, from `count_decodable_lanes`. Pages count as real. It halves after two failed decodings in a row, returns after a success, and is at least 1. | `polling/choice.rs` |
| One fetch in 16 has only dummies, and its errors are the evidence for further batches. Those are exempt from admission. | `qpost-rounds/src/width.rs` |
| Networks of 15, 22, 25, 26 and 30 servers need 12 batches against t wrong shares. Odd numbers of syndromes do not halve, and k = 1 keeps its pairs. | `poll/scheme.rs` |
| A crate `qpost-schedule` that cannot import the decoder, and the colluders' error as a control of the view test | |
