# Locating and excluding cheaters

Notation as in [reshare-checks.md](reshare-checks.md). The rules are in the READMEs of `qpost-mpc` and `qpost-server`.
Options marked "on paper" were not built.

## The problem

The checks detected a cheating dealer without identifying it, so one corrupt server aborted every shuffle and spoiled
every poll. Location must reveal nothing about honest secrets, must not let cheaters frame honest servers for free, and
may add about 2% to a round without cheaters.

## Inconsistent dealings

| option | result |
|---|---|
| Sign every dealing (on paper) | It would convict a dealer with one victim, but costs 64 bytes and one verification per pair and exchange: 0.5 MB and 8,000 verifications per server and round. |
| Open each dealer's term of the degree check (on paper) | The check has already used the masks with other weights, so the difference is an unmasked combination. A cheater can also skip the exchange that deals the masks. |
| The victim picks a challenge and asks the others (on paper) | Two challenges on one mask leak. The others may also have left the session before the request arrives. |
| **One mask per request, a challenge from the leader's decision, digests pushed to whoever opened a wrong share** | 4 bytes per request and pair. It needs no coin, so it also works at the power sums, which are opened before any coin. |

A leader that sends different seeds would get each mask used with several challenges. So a server sends digests only if
more than (participants + t) / 2 servers share its transcript.

## Wrong values

The first plan was to decode syndromes that are all multiplied by one secret factor. That leaks: an honest server that
was dealt a wrong share deals a wrong product, and the ratio of two such errors is a ratio of secret shares. It would
also convict that victim. Restricting the syndromes to dealers that passed the degree check solves both, and they then
need no mask at all.

Decoding to half the syndromes, as planned, is unsound. With s syndromes, t cheaters can choose errors that decode to
s + 1 - t honest servers and to none of their own: at 60 servers, 12 cheaters frame 8. An accusation therefore needs
e + t <= s. The test `errors_that_decode_to_honest_servers_accuse_nobody` builds such errors. Later attempts use two
thirds of the lanes, which raises the radius to t.

Errors are not corrected in a shuffle, because later exchanges have already used the wrong result. An abort costs one
attempt, once per exclusion. In a poll each check directly follows its reshare, so wrong values are corrected.

A wrong share of a client's sharing accuses nobody. The client may have made it, and proving that would reveal a key.

## Replies to polls

A check of their own would add a fourth all-to-all exchange to a poll session, and the compact format has too few spare
shares to decode t errors. The leader therefore audits one combination of syndromes, which needs no mask. After a failed
audit the replies are dealt again with fewer lanes. Sending the leader masked digests instead (on paper) leaks when it
equivocates on the seed.

## Exclusions

Disputes alone cost two servers per cheater, so 20% of cheaters would remove 40%. Convicting a server in more than t
disputes releases its accusers, so only cheaters with few victims cost two. Lowering the bound by the number of
convictions (on paper) is sound for a fixed coalition, but one more cheater could then convict everyone.

Omissions accuse nobody: a slow honest server looks the same, and a cheating leader can make t servers look absent.

## Cost without cheaters

Payload bytes that one server sends in the shuffle and the publication, with 500 servers and 5,000 cells, from
`cargo test -p qpost-mpc --test round -- --ignored --nocapture typical` just before and after the change:

| server | before | after | change |
|---|---|---|---|
| least busy | 8,560,914 | 8,642,710 | +1.0% |
| leader | 8,925,849 | 9,067,525 | +1.6% |

No all-to-all exchange is added. Three degree checks and the power sums now wait for every expected server instead of the
first quorum. A poll session adds one round trip to the leader, and about 4 elements per pair, which was not measured.

## Delivery with cheaters

The most rounds from sending a message to reading it, which is 2 without faults, and the participants of the last commit.
One seed each, from `SERVERS=20 CHEATERS=2 cargo test -p qpost-lab --test cheating -- --ignored --nocapture measure`.
The cheaters alter every message except those of consensus and repair. Each entry is the worse of two ways to flip bits.

| servers | cheaters | all receivers | one receiver each | all messages omitted |
|---|---|---|---|---|
| 20 | 2 (10%) | 4 rounds, 18 | 2 rounds, 16 | 2 rounds, 18 |
| 20 | 3 (15%) | 4 rounds, 17 | 2 rounds, 15 | 2 rounds, 17 |
| 20 | 4 (20%) | 2 rounds, 16 | no commit | 2 rounds, 16 |
| 60 | 6 (10%) | 2 rounds, 54 | 2 rounds, 48 | 2 rounds, 54 |
| 60 | 7 (12%) | 2 rounds, 53 | 2 rounds, 46 | 2 rounds, 53 |
| 60 | 12 (20%) | 2 rounds, 48 | no commit | 2 rounds, 48 |

The ignored test `corrupting_any_step_keeps_the_promises` alters each step in turn at 20 servers, for all receivers and for
one. With 2 cheaters every message is read within 5 rounds, and with 4 none is read wrongly.

When cheaters with one victim each stop the rounds, no message is read wrongly, and mail waits.

## More disputes than pairs fit

The "no commit" rows have one cause: the last cheater and its victim do not fit beside a round quorum. Excluding one party
of each dispute costs half as many servers, but gives up the rule that cheaters lose as many servers as they frame. So it
applies only after rounds have stalled. Servers with few disputes return first, and then accusers, so a released cheater
that corrupts another server is excluded in turn.

The cheaters now also alter consensus, repair and the responses to clients. One seed each, as above. The cheating starts
in the last warm-up round, so part of the stall precedes the first message.

| servers | cheaters | all receivers | one receiver each | all messages omitted |
|---|---|---|---|---|
| 20 | 4 (20%) | 2 or 4 rounds in two builds, 16 | 2 rounds, 16 | 2 rounds, 16 |
| 40 | 8 (20%) | 4 rounds, 32 | 3 rounds, 32 | 4 rounds, 32 |
| 60 | 12 (20%) | 2 rounds, 48 | 2 rounds, 48 | 2 rounds, 48 |

## Not done

- More than (members - round quorum) / 2 false accusers can stay in, and stop the rounds by silence. Accusations would
  need proofs, and so signed dealings on attempts after a dispute.

[bad-clients.md](bad-clients.md) covers wrong shares and MACs of clients.

## The rules in detail

This describes commit e3cc622f.

### Locating a dealer

A server accuses the sender of a malformed dealing, and of a wrong share of an opening. It does not accuse the sender of a wrong
share of a layer's check, which may be the victim of a dealer.

Instead, receivers exchange *digests*: for each dealer, a masked random combination of its sharings. A server accuses a dealer
whose digests do not decode, or leave the server's own off the polynomial. Digests are sent only if more than (n + t) / 2 shares
had one transcript, so each mask hides one combination.

After a nonzero syndrome, the servers open all syndromes of one combination, accuse and remove the dealers that these locate, and
test the rest. Locating e dealers needs at least e + t syndromes.

### Robust attempts

A leader makes its attempt *robust* after two failures in a row, or if more than t / 4 servers have open accusations. After every
third failure it tries an ordinary one, because a robust attempt can fail from its own traffic.

In a robust attempt, nearly all holders deal, and each signs its dealings. Corrections and long selectors have fewer lanes, so
that their checks pass without t of the receivers.

**Missing dealings.** The leader cannot tell a dealer that omits a dealing from a receiver that denies it. It therefore
[relays](../crates/qpost-mpc/src/layer/relay.rs) the dealing, encrypted to a one-time key of the receiver. A receiver proves an
invalid dealing by revealing that key. The leader drops a dealer whose answer is missing or invalid.

**Wrong shares.** Each victim shows all servers up to two signed dealings that are off their dealers' polynomials. The receivers
report again without those dealers, and a second check verifies the rest under a new coin. A leader that has seen no wrong share
confirms its first decision instead. More than (n + t) / 2 servers must endorse that, so that the two outcomes exclude each other.

### Exclusion

An accusation opens a *dispute* on the ledger, which excludes neither server. A server in more than t disputes is *excluded* for
16 rounds. That time doubles with each exclusion up to 1,024 rounds, and is reset after 4,096 rounds without one.

An excluded server takes no part in attempts, and holds no key of a new epoch. It stays a member, votes, and serves its clients of
open epochs. Each server logs the excluded set, so that the organizer can revoke.

### Limits

- If t servers send wrong shares of a check, progress needs 376 timely honest servers. With fewer, rounds wait until the others
  are excluded.
- A Byzantine leader can fail its attempt, and omissions convict nobody. So every round can need a third, robust attempt.
- A robust attempt was measured at 48 s with 500 servers, when none of them deviated. Deviations add exchanges to it.
- Byzantine servers can make the leader relay about 2t² dealings per layer. For a large layer at 20 Mbit/s, that exceeds its
  timeout.
- A server that restarts and enters the same attempt again deals twice. With a Byzantine leader, honest servers can then exclude
  it for 16 rounds. That is the only case in which they accuse an honest one.
