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

## The rules and their argument

This describes commit e3cc622f.

### Procedure

Each report has a digest of the nonces of all inputs that the server holds. The manifest names one digest, and only servers with
that digest are dealers. A server refuses a manifest that names it as a dealer with another digest.

If a [correction](../docs/protocol/correction.md) includes other holders, each deals its nonces together with its shares, and the servers first
test that they are equal ([nonces.rs](../crates/qpost-mpc/src/correction/nonces.rs)). If they are not, the servers discard the
dealt shares, and correct the nonces, each of which needs t + 1 dealers. A holder with another nonce erases its share, and the
correction starts again.

A sharing that a dealer quorum holds is thus used. If neither has one, the cell stays pending, or the fetch is deferred. A client
with one sharing is not harmed, since its nonce decodes if t + 1 honest holders have it. A conflict, which a Byzantine dealer can
also cause, about doubles the correction's exchanges.

The test also opens the nonces themselves. After any correction, every honest dealer thus has the nonce of each sharing that it deals,
and the [cell identifiers](../docs/protocol/round.md#4-validate-and-shuffle) are exact.

### Why nothing leaks

The t Byzantine servers may include the whole entry committee and the leader. A server accepts dealings only under its own
transcript, so it suffices that all honest dealers under one transcript deal the same sharing.

- Named dealers have each checked the manifest's one digest against the shares that they deal.
- If the test of the nonces passes, they are equal: nonces and shares travel in one message, and the coin is drawn afterwards.
- If it fails, only functions of public nonces are opened. One of a corrected nonce's t + 1 dealers is honest, so every honest
  holder obtains the same nonce.
- Forks and retries can use different sharings. But no opening combines two transcripts, a holder keeps no corrected share after
  an attempt, and only one attempt is committed.
- A holder pads its reply under its own nonce, at most once per round.

[copied_clients.rs](../crates/qpost-server/tests/network/copied_clients.rs) tests this with a member that mixes two sharings.

### Confirmations

The MACs also bind a [confirmation](../crates/qpost-protocol/src/confirmation.rs), which lists the client's latest 32 committed
submissions, of any age, and their [cell identifiers](../docs/protocol/round.md#4-validate-and-shuffle). A cell with the listed identifier is
delivered. The entry committee is never asked, because a coalition can hold it. Key holders do not send the confirmation: the gateway
takes it from its own ledger, once that has the commit which the reply names.

If the confirmation shows that a submission was rejected or voided, or that its round is [overdue](../docs/protocol/ledger.md#closing), the client
resends the cell through its next committee. It also resends the oldest of 32 submissions without an outcome.

Another identifier shows that a copy of the client has used the round, and the client resends its mail. A gateway that gets two
fetches of one client and round, or has verified two sharings of its submission, also tells both copies, and each resends at once.
