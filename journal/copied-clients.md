# Two sharings from copies of a client

## The problem

A review by a language model found that honest holders with two honest sharings of one input open the difference of the secrets
in their syndromes. A client's record of used rounds does not help a restored or copied client. The fix has to hold against a whole
entry committee and the leader, and a client that equivocates on purpose must not abort rounds.

## Options

The sizes are computed for 500 servers and 5,000 clients.

| option | verdict |
|---|---|
| The members' lists fix the nonce | A corrupt committee lists either nonce to any holder. |
| Every report has all nonces | 40 KB per report, so 20 MB at the leader in every round. |
| Each server hashes its nonces into the transcript | Private, but one client splits the servers and stops every round. |
| One source broadcasts the nonces, as for headers | A cheating source erases honest cells, and looks like an honest one that bad clients have misled. |
| The client signs its nonce | 320 KB and 5,000 verifications per server and round. |
| Treat the dealers with another nonce as erasures, without dealing again | Openings mix the lanes of a tile, so the other sharing's shares would enter them. |
| A separate correction of the nonces before each correction | Built first. With 10 servers and 10 s rounds, wrong MACs then delayed the commit to 5.9 s, and honest mail by a round. |
| Nonces decoded at the degree of the shares | Any D + 1 honest values lie on a polynomial, and the cheaters can join it. The degree must be 0. |
| A digest for the first dealers. A correction deals the nonces with the shares, and deals again after a conflict | Chosen. A clean round pays 32 bytes per report and manifest, and the decoder is reused. |

The digest covers all that a server holds, since a leader cannot compute another server's digest of a subset. An additive hash would
allow that, but colluding clients could choose nonces that cancel a difference. So a submission that 10 to 90% of the holders have
now costs a correction even if the manifest omits it. A client could already force one with a wrong share.

## Confirmations

A confirmation names a round, not a cell. If two copies use one committee, at most one is saved, and the other resends. With different
committees both are saved, one cell is committed, and both copies showed `delivered`.

| option | verdict |
|---|---|
| The nonce in the confirmation | Exact, but every server must agree on it: 40 KB more in each block. |
| Distrust a round in which any member refuses | One Byzantine member could keep a client from ever seeing `delivered`. |
| Distrust the rounds after a committee's refusal | Only the slower copy is refused, and a restored client would repeat its mail in each of those rounds. |
| The round's gateway tells both copies, and both resend that round's mail | Chosen. The gateway does not depend on the committee, and a round without a conflict costs no byte. |

Both copies now warn of the other and hold their mail after 6 such rounds, where only the slower one did. A Byzantine gateway can forge
the notice. That repeats one cell, which its recipient drops, so a fifth of the servers can take about a fifth of a client's sending rate.

The notice is missing if the gateway withholds it or fails, if the copies reach different gateways or use different epochs, or if a copy
crashes or cannot write before it records the notice. Copies with different committees can then still share a confirmation.

## The clock

The median of any 7 answers let 4 members set a client's clock by delaying the others. The offset now moves only as far as a majority
of all who were asked agree. The survey after a time mismatch had the same flaw, and uses the same rule.
