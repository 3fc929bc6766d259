# What a cheating server can learn from a poll

The polls on this page are those of 0.1.0. [Public windows](public-windows.md) have replaced them.

A reply is `sum(high[a] * low[b] * cell[a, b])`, where the client shares the two one-hot digits. No syndrome aborts a poll,
so that a malformed poll cannot abort a session and 2t + 3k - 2 servers suffice. A dealer can therefore add errors
whenever [its correction](cheater-location.md) fails, and it sees whether the client retries. The outcome must not depend on the polled row. These attacks were found on paper;
`crates/qpost-mpc/src/poll/tests/` exercises the defenses.

| attack | leak | defense |
|---|---|---|
| Move a one-hot digit: add 1 at one index, subtract 1 at another | The error cancels or not, depending on the row | The client scales each digit by a secret factor |
| Add an error at a digit whose row is absent from a partly stored line | It has no effect on rows of that line | Absent rows count as public, linearly independent fillers |
| Choose 75 errors that cancel in the checksum for 37 of the 75 lines | One bit of the row per reply | The position part of the checksum is an exponential, not a hash. It factors over the digits, so an error cancels for every row or for none |
| The same, on the line where a sliding window wraps | Which side of the wrap the row is on | The recent window slides by whole lines. It loses up to 74 of 5,625 rows |
| Deal one honest server an inconsistent share of a high digit | A colluding client in the batch reads that server's shares of the low digit | A degree check before the scan: a coin and one opening, 15 KB per server at 500 servers |

## A body that is altered with its checksum

The checksum is affine and public, because servers compute it on shares. A dealer or a gateway can change a body and its
checksum consistently. This corrupts the body for every row, but only a real poll notices, when decryption fails. A client
that retried only then would reveal which of its polls are real, so it polls the cell again only in place of a dummy.

At first the client dropped a cell after two failures, so two altered replies lost it until the sender's resend. But the
client divides a reply by the poll's secret factor, which makes any error uniformly random. It now drops a cell only when
two polls return the same body, and trusts an index page on the same condition. An alteration then costs time only: a
mean of Z / 6 rounds, 43 at 256 columns.

Detecting it in dummies too would remove that delay. It needs a nonlinear hash of the bodies, which no server holds in the
clear, or a MAC under a client's shared key, which adds a factor to a product that already needs 60% of the servers.
Neither is built.

## Digit layout

Polls are batched individually, so each must fill whole rows of the client's sharing. With the lanes of a submission
(143 at 490 key holders), the 151 digit elements would take two rows, which doubles the digit traffic. Digits need no
surplus dealers, so they use up to t + 3k - 2 lanes instead (194): one row per poll.
