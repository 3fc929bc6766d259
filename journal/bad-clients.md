# Keeping a bad client from harming others

Notation as in [reshare-checks.md](reshare-checks.md), with s the syndromes of a client's sharing: 250 at 500 servers. The
rules are in [correction](../docs/protocol/correction.md) and [input selection](../docs/protocol/round.md#3-manifest). Options
marked "on paper" were not built.

## The problem

All inputs of an attempt had one dealer set, and every wrong or missing share was paid for from its surplus. A client can
blame any dealer, so two clients used up the surplus of the cells, and six that of the polls. One lying dealer then got
honest cells rejected, or spoiled every poll. Wrong MACs did the same through the manifest, where choosing inputs and
dealers that hold all of them is NP-hard. The [review](invariant-review.md) found the rest.

## Wrong shares

| option | result |
|---|---|
| Open the syndromes of every row, and subtract the errors (on paper) | s sharings per row and input: over 100 MB per server for a third of the cells. |
| Interpolate each cell from its own dealers, on shares (on paper) | The weights differ by lane, so it needs two more reshares. Polls would need three, each with its own degree check and location. |
| Multiply each share by the error locator (on paper) | It raises the degree by t, which is the surplus that the next reshare needs. |
| One server decodes each input (on paper) | It can call an honest input undecodable. |
| Defer ambiguous cells (on paper) | Cheaters could defer all honest cells but one. |
| **Locate errors in one combination of the rows, and open each dealer's errors to it alone** | One routine serves cells and polls. The ordinary reshare follows, and can now accuse a dealer. |

Decoding every inconsistent input costs 25.6 MB per server if all are, and one dealer can cause that without being accused.
Decoding a sample, and testing the others without the most frequently wrong dealers, lowers that case to 2.0 MB. Inputs are
assigned to lanes by the transcript, because 50 clients in one lane would otherwise cost the full 25 MB.

A round without a bad client sends the same dealings as before. Its manifests gain one or two sets of servers, 64 bytes
each, and a poll report gains a 32-byte hash.

A correction adds about 23 message delays. With 10 servers, 50 ms per message and 10 s rounds, it moved the commit from 4.3
to 5.5 s after the deadline, and an invalid address moved it by 0.3 s. Discarding invalid cells used to end in a verification
of its own. The one before the seal covers it, since only the masked count is opened in between.

The end-to-end test with seven bad clients of nine failed at that latency. The commit came after 5.7 s, missed the clients' next
polls, and a message was read one round later. Running it at 25 ms only hid that, so the path was shortened instead:

| change | message delays saved |
|---|---|
| After a correction, count the kept cells from the clients' sharings, in the exchange that reshares them | 3 |
| Discarding invalid cells ends in the padding's reshare | 3 |
| Decode all inconsistent inputs at once if that takes at most 256 sharings | 0 to 2 |
| Prepare the shuffle for at least Z submissions, so that a few clients that come and go do not make it unusable | about 18, in those rounds |

At 50 ms, the commit with a correction now takes 5.2 s, and 5.4 s with an invalid address as well (5.4 and 5.7 s before). Starting
with the correction takes 4.6 s. The slowest case takes 5.7 s: retried submissions exceed the preparation, and need a correction.

Since unproven submissions stay pending, that case repeats in every round. The ignored test
`bad_clients_harm_no_other_client_among_several_committees` therefore fails: with 12 bad clients of 14 and 6 lying dealers of 30,
commits take 6.3 s of a 10 s round, and one honest message misses its round. With one bad client the same test passes. The likely
cause is that the prediction of the round's size allows one submission per client and ignores those that stay pending, so the preparation is
too small. The seal would have to record its number of inputs.

## Missing shares

The first design dealt a random substitute for a missing share, and corrected it like any other error. Declared erasures had
been dismissed, because agreeing on them through the manifest costs the leader up to 300 KB per receiver. A review broke that
design. The first reshare opened the substitute's error, and the correction dealt the same substitute again. t cheaters added a
polynomial that has this error at the lacking holder and is zero at D others. With up to D + 1 + 2t holders that wrong polynomial
had a dealer quorum, and the validation of the altered cell opened its recipient. The wrong assumption was that an honest dealer
on the polynomial holds the true share.

| option | result |
|---|---|
| Draw a fresh substitute for the correction (on paper) | A leader can open its error in one fork of the transcript, and use it in another. |
| A secret flag row that must be zero among the correct dealers (on paper) | Sound, but an erasure still costs two syndromes, and nobody can count the lacking holders of an input. |
| **Public flags, as sharings of degree 0 in the dealing itself** | No further exchange. An erasure costs one syndrome, and enters none of its input. |

The substitute must still be random. An opened product applies one lane's function to the other lanes outside the lane points, so
a substitute of zero would give a gateway that withholds a fetch from 100 honest servers 100 more shares.

A leader could make inputs undecodable by naming a server that has just restarted. Such a server refuses, and it recognizes
itself by the forwarded batches that it has. The earlier rule, that it holds under half of the inputs, let a majority of
bad clients disqualify any server.

With equal bounds for the leader and the verifiers, cheaters deny an input to the leader and report it to the others, who
then refuse the manifest. The bounds are now t apart. A verifier's query for reports runs beside the computation, because a
silent server would otherwise delay the asking servers beyond the grace period.

## Ambiguous losses

The limit of 10% on omissions and rejections failed both ways. With one honest holder that lacked the inputs, t cheaters could
omit or reject any number: a test lost 39 of 40 honest cells, and none counted. And with under 90% of the dealers, 10% of bad
clients aborted every attempt. The two cases have the same reports and syndromes.

| option | result |
|---|---|
| Count every invalid input with erasures (on paper) | 10% of the clients abort all attempts with wrong MACs, even with all dealers. |
| Raise the limit with each attempt (on paper) | Cheaters abort attempts at will, so the last limit is the only one. |
| Separate limits of half for omissions and rejections (on paper) | They compound to a quarter, which a third of colluding clients fill. |
| **Holders refute what an honest client cannot have sent, and one limit of half covers all other losses** | Wrong MACs never count. Cheaters remove at most half of a round, and it takes over half of the clients to stop one. |

No single limit does better on both sides: if a share x may be lost, cheaters remove x, and more than x of bad clients stop rounds.
Only submissions of the current round count, since a bad client can have 16 older ones.

## Differing poll targets

| option | result |
|---|---|
| 8 bytes per fetch in every report (on paper) | The leader receives 20 MB. It also leaves out the servers that lack a fetch. |
| The headers in the manifest (on paper) | The leader sends 37 MB. |
| **One hash per report, and a broadcast through a public sharing if they differ** | About 0.1 MB per server by calculation, and two exchanges. A cheating source spoils that round's polls. |

Several sources would not stop a cheating leader, which chooses the participants, and can already spoil the polls through
the dealer set.

## Crowded columns

A column's excess polls were dropped at random, so 24 clients could displace honest polls, and a third of the clients 97% of
one column's. Now the fetches with the most polls on crowded columns lose first. In six patterns with 1,667 bad clients, at
most 62 of 19,998 honest polls were displaced, and the batches rose from about 1,100 to at most 2,613.

## Not done

- With s < 2t, more than half of the clients still abort all attempts. They can produce exactly the syndromes that t
  cheaters produce on honest cells, so no test on syndromes separates the two, and rejecting the cells would let cheaters
  choose the anonymity set. It needs signed shares, or l_in = 0.6 × holders - 2t for 20% of absent holders, which makes a
  submission half as large again.
- A submission with wrong MACs for over 2t holders stays pending until its epoch closes, since an honest one whose committee
  is partly down looks the same. A client that always sends those has about 16 forwarded per round instead of one.
- If its members' shares are also inconsistent, each holder tries up to 330 subsets of the pieces. That took 0.9 ms in the
  test profile. A budget of two searches per client lowers the calculated cost of 1,667 such clients from 23 to 3 s per attempt.
  Each of its four committees needs its own search, so a client that saves with all of them costs four times that.
- A client that forces a correction is not penalized, since a cheating dealer could frame it.

## The rules in detail

This describes commit e3cc622f.

### Input selection

A leader picks an attempt's *inputs*, which are submissions or fetches, from the servers' reports. Missing shares are
[corrected](../docs/protocol/correction.md), so no input can cost a dealer or another input. Below, q is the input quorum or the poll quorum.

### The work of one attempt

Servers forward and report only the submissions in the attempt's *window*, and refuse a manifest with any other
([window.rs](../crates/qpost-server/src/inputs/window.rs)). It follows from the ledger and the round, so no leader chooses it.

| part of the window | content |
|---|---|
| Recent | The last 16 rounds of the newest 4 epochs. |
| Backlog | The older rounds of up to 4 epochs, as many as fit a block: 476 with 6,250 mailboxes. |

In a healthy network that is everything. Otherwise each commit moves the backlog's cursor on, from the oldest epoch to the newest
and then back, whatever it has delivered. A stall of a day thus drains in about 7 commits. While over 8 epochs are open, the backlog skips those
that only absent servers have not [released](../docs/protocol/ledger.md#closing). In every second round, one of its 4 epochs lies before the cursor:
the oldest in every fourth round, the next in every eighth, and so on. Any other submission that misses its window waits for the
older epochs to close, or for the next cycle.

A key holder reports at most 3 submissions per mailbox in total, or down to 1.5 if one layer's messages would exceed 1 GiB. A member
cuts its batch to its frame limit. Both keep the attempt's own round first. Clients then take turns, each with its oldest
submission, and those that 10 commits have passed over come last, in a new order each round
([priority.rs](../crates/qpost-server/src/entry/priority.rs)). An old submission is therefore always shuffled with those of the
clients that are online.

### The leader's choice

The leader ignores the reports of servers that have received too little, as after a restart, and needs q others
([selection.rs](../crates/qpost-server/src/inputs/selection.rs)). It selects an input if q of those servers hold it, and at
most t lack it. The bound is 2t for a submission from before the last committed round, and for all inputs if over 5% would be
omitted otherwise.

The dealers are the servers that have every selected input, with the same nonces. If they are too few, the manifest
names no dealers, and the attempt starts with a correction. A first attempt leaves out up to t dealers whose shares were corrected
within 2,048 rounds, if q + t others remain.

An invalid submission is rejected for good only if it fails the constraints, or does not decode although q + t dealers have a
share. Any other stays pending, since a leader can choose dealers among which a saved submission fails.

### A server's comparison

A server counts the inputs that it holds and the manifest omits, and the selected inputs that it lacks
([comparison.rs](../crates/qpost-server/src/inputs/comparison.rs)). Each count may reach 10% of those that it holds, but such
an older submission may not be omitted at all.

Beyond that, it asks all servers for their reports. It excuses an omitted input that more than t lack, or fewer than q hold, and a
selected one that at most 3t lack. If a count still exceeds its limit, it refuses the manifest. Byzantine servers can change any
count by t between two servers, so the bounds t, 2t and 3t protect an honest leader's manifest as long as q + t servers report.

### Headers of fetches

A report has the hash of all headers of fetches. If the hashes differ, the manifest names a pseudorandom *source*, which
broadcasts its headers. A fetch that the source lacks is deferred. A server whose own header differs treats its share of that
fetch as missing.

### Procedure

Every holder deals its shares in one layer. For an input that it lacks, it deals fresh random elements, and flags an *erasure* in
the same message. The layer verifies the flags too, and they enter the transcript.

The servers open 4 random combinations of each input's syndromes. For a sample of the inconsistent inputs they open all syndromes,
which locate the wrong dealers. They test the other inputs without those dealers, and decode the ones that still fail. An input is
*valid* if at least D + 1 + t dealers without an erasure pass a final test.

Each dealer's *error*, the difference between what it dealt and the decoded polynomial, is then opened to that dealer alone. It
subtracts the error, which also restores an erased share, and sets its shares of invalid inputs to zero. A dealer that still deals
a wrong value afterwards is accused.

An honest client's input thus decodes if D + 1 + t honest dealers hold it, whatever other clients send. With t Byzantine servers,
another 18% of the key holders may lack a cell, or 10% a fetch.

### Why Byzantine servers can neither alter nor learn an honest input

Let f be an honest client's polynomial. At most t dealers and the leader are Byzantine. The argument grants them every error, also
those of honest dealers.

- **An honest dealer's error is zero unless it flags an erasure.** Its flags and shares travel in one authenticated message, and
  the leader supplies none.
- **A valid input is f.** Its D + 1 + t dealers lie on one polynomial of degree D, and D + 1 of them are honest. The test's coin
  includes the server's own nonce. The reshare that follows is verified before any constraint is opened.
- **Openings reveal only errors.** Each combines linear functions of the dealings that vanish on every polynomial of degree D. So
  it follows from the errors and the Byzantine servers' own shares.
- **Errors are independent of f.** A Byzantine server's error reveals at most its own share. An erasure's error is a fresh random
  element minus the share. That element must be random, because it enters an opening's other coefficients through the functions of
  other lanes.
- **Forks change nothing.** A leader can give servers different dealers and coins, but the points above hold for each, and use no
  mask that two transcripts could share. An honest dealer's erasure is one in every fork. Servers with different flags have
  different transcripts, and ignore each other.

### Cost

This is what each of 500 servers sends to correct 5,000 inputs of 3 sharings each:

```sh
cargo test -p qpost-mpc --lib -- --ignored --nocapture measures_correction
```

| inconsistent inputs | MB |
|---|---|
| One, with 100 wrong shares | 1.7 |
| All, at one dealer | 2.0 |
| A third, with random shares | 13.7 |
| All, with random shares | 25.6 |

A cell has 10 sharings and a fetch 6. With those, the flags and the second reshare, a correction costs a calculated 3 MB at least,
and about 30 MB at most.
