# Agreeing on dealers, and checking reshares

Notation: n servers, threshold t, l lanes, d = t + l - 1, and D the degree of the sharing that is reshared. Figures are
for n = 500, t = 100 and 5,000 cells. Measured figures come from the ignored tests in
`crates/qpost-mpc/tests/round/scale.rs`, and count payload bytes that one server sends. Options marked "on paper" were
not built. [sliced-reshares.md](sliced-reshares.md) later added witnesses and a fourth verification.

## The problem

A round has 15 exchanges of reshares in sequence. In each, all receivers must combine the same dealers although servers
vanish in the middle of sending. Up to t dealers may send shares that lie on no polynomial, or a well-formed sharing of
a wrong value. An all-to-all exchange costs each server about 14 ms of CPU and 2 KB per field element, so a check per
reshare is too expensive.

## Agreement

Every server deals, then reports to the leader which dealings it lacks. The leader announces one dealer set. Reports and
decisions list the absent servers, so they are one or two bytes when nothing fails.

| option | result |
|---|---|
| Intersect the reports (on paper) | One lying reporter empties the set. |
| Take the dealers that a quorum reported (on paper) | A dealer that dies after reaching 90% of the receivers costs the other 10%. |
| **Greedy vertex cover of the missing dealings** | Excludes a dealer or disregards a receiver, whichever covers more complaints, and never goes below the quorum. Dealers that sent no report go first. |

The leader is trusted for progress only. Each decision, coin and opened value enters a running hash, and every message
carries a 4-byte random salt and 8 bytes of that hash, keyed by the salt. Servers that were told different things ignore
each other. Without the salt, a leader would find two dealer sets with the same 8 bytes in 2^32 trials.

The grace period starts when the quorum has arrived *and* at most t expected servers are outstanding. Starting it at the
quorum alone would, in a step that needs only 275 dealers, drop up to 225 servers that were merely busy, and the next
product needs 449. The leader waits only for reports of servers whose dealing it received, so a paused server costs one
grace period and not two.

The first version derived the t pseudorandom shares from long-term pair keys. It needed an 8-byte salt in every dealing,
because a server that restarts within an attempt would otherwise reuse them. A fresh 16-byte seed to each of the t
receivers is smaller (1.6 KB per exchange against 4 KB) and needs no keys.

## Verification

Dealings are kept until the next verification, of which a round has three: before validation results are opened, before
the seal, and before the commit. Each costs two all-to-all exchanges and one coin.

1. **Coin.** Each server sends the leader a nonce once it holds its dealings, and gets the Merkle path to the root. A
   coin that a quorum has already fixed would let a dealer adapt its dealing to a late receiver. The leader can try
   several trees, so there are four independent challenges. Nodes are 16 bytes, since only second preimages matter.
2. **Degree.** A masked random combination of all dealings is opened, and a server continues only if its own share
   matches. Dealings of a lower degree d' join the same combination both as f and as x^(d - d') f.
3. **Syndromes.** A random combination s of all syndromes is opened as r s + z, with r secret and z a sharing of zero.
   The servers that open it must include D + 1 + t dealers of every reshare.

Measured per round: degree checks 46 KB, syndrome checks 54 KB. The leader also sends 238 KB of Merkle paths and 127 KB
of decisions, which makes it the busiest server by 4%.

Three first drafts failed on paper:

- **A degree check with d + 1 + t consistent shares is not enough.** Two honest servers can use disjoint honest subsets,
  and each see a consistent but different polynomial. The whole polynomial now enters the transcript, so the servers of
  step 3 all lie on one.
- **Dealing z as a sharing of zero lets a dealer add to it.** That is harmless in step 3, but validation masks its
  constraints with z too, so a dealer could have any client rejected. Now z is the vanishing polynomial of the lanes
  times a random polynomial, which is built from ordinary, degree-checked random sharings q as the sum of x^s q(x). Two
  terms reach the degree, but do not mask: each q has only l unknown coefficients once t shares are known. It takes
  ceil((t - 1) / l) + 1 terms, 3 at the reference size.
- **Opening s itself leaks.** An honest server that got a wrong share, multiplied it, dealt the product and then missed
  the degree check puts its own share of the other factor into s. Hence r.

A coin per reshare (on paper) would free dealings at once, but cost the leader 1.2 MB of paths per round. Keeping them
is affordable: all 500 simulated servers together peaked at 5.3 GB, and at 8.4 GB at saturated load.

## Clients' sharings

Their syndromes depend only on the errors of the client or the dealers, so they are opened without r: first one
combination over all cells of a lane, and one per cell only if that is nonzero. Then all syndromes of two flagged cells
per lane are packed into one opening and decoded. Dealers are dropped, smallest error sets first, while D + 1 + t
remain. With fewer, t liars could make an honest dealer look wrong and change the cell. A cell that stays inconsistent
is zeroed *before* its constraints are opened, because a dealer that adds 1 to one element of an address would learn
that element from them.

## Not done

Cheaters are located after a failed check: see [cheater-location.md](cheater-location.md).

- The surplus of input dealers was shared by all cells, so colluding clients could use it up by blaming honest dealers.
  [bad-clients.md](bad-clients.md) replaced the dropping of dealers.
- t dealers that each withhold a dealing from one receiver, or t reporters that each blame one dealer, remove t honest
  servers from the attempt. That needs disputes.

## The effect of each failure

This describes commit e3cc622f.

### Failures

| event | effect |
|---|---|
| A server disconnects or aborts | Another holder deals in its place. |
| A server is silent or slow | The layer continues without it, at most about one straggler timeout after its quorum. It gets the results of the next layer for which it is in time. |
| A message is late | The receiver calls `Channel::pull`. |
| The leader or the quorum is lost | The attempt fails: at once after disconnections, otherwise once a majority has seen no progress for the overdue timeout. |
| A share of a client's sharing is wrong or missing | It is [corrected](../docs/protocol/correction.md), and nobody is accused, since the client may be at fault. |
| A server opens a wrong share | The share is corrected if a quorum of right ones arrives. |
| A server deals a wrong share | Its victims discard the layer's results. If they are many, the attempt fails. A robust session continues without the dealer. |
| A server deals a wrong value | It is removed and accused. For a deferred check that takes a robust session, and any other fails. |

Servers that return the same `transcript` and hold a result hold shares of the same one.

### Tests

`cargo test -p qpost-mpc` runs layers and whole rounds against a plaintext model, with failures and corruption in every step. The
cost of a round and its polls with 500 servers and 5,000 clients is printed by
`cargo test --release -p qpost-mpc --lib --tests -- --ignored --nocapture --test-threads 1`, which takes half an hour.
