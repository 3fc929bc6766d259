# Mailboxes that name senders

*Written by a model.*

**Problem.** A mailbox held only positions, so a client polled a flood's cells like any others, and blocking saved nothing. After an overflow it
searched the tags of all rows, which took 4.6 times as long as its absence.

**Decision.** Deliver at the shuffle's inputs, where the sender is public and the position is secret, and publish a masked position per
submission. [sender-table.md](../docs/protocol/sender-table.md) specifies both.

| choice | reason | rejected |
|---|---|---|
| Lines are rows of the one dropbox range. | Repair, re-encoding, expiry and rollback cover them without a change. | A second range would duplicate each of those. Its advantage was that lines dilute no window, which they do by 1%. |
| The positions and the weighted digits use the existing product test. | Their factors are exact, and the weights are on input slots, so the test opens only what the erring dealer knows. A second model reviewed that argument. | Shuffling the positions forward and comparing them with the public indices reveals a chosen slot's position. |
| The mask is the old tag. | A pending submission of 0.3.0 gets a usable entry, so no row after the upgrade has a tag. | Publishing their tags keeps a second path in the shuffle. |
| The position is multiplied by a public indicator of occupied slots. | Padding slots reveal no position. | |
| The lowest class has up to one cell per 64 waiting senders. | With 400 cells of random senders after 3 days, the senders of two cells were read last. That took a mean of 349 rounds instead of 89. | Merging the counts 1 to 3 always delays a message during the first rounds of a flood. |

**Controls.** Each rule has a test that detects its omission.

| rule | control |
|---|---|
| Positions are tested with weights on input slots. | The tests of `shuffle/positions.rs` |
| Delivery keeps its secret factors. | `error_in_a_weighted_digit_reveals_dummies_only_without_the_secret_factors` |
| Entries are opened after the commit, bind the mailboxes and the round, are random in dummies, and are not in published bodies. An overflow changes no reply size. | Six controls of the [view test](../docs/view-test.md) |
| A wrong sender is junk. | `cell_under_another_sender_is_junk_and_does_not_suppress_the_original` |

**Cost.** By `qpost plan`, a server sends 26.3 MB per round instead of 24.4 with 500 servers and 5,000 clients, and 235 instead of 222 with 1,000 and
50,000. A mailbox moves 74 or 116 kB instead of 72 or 115. Small networks pay more: in a simulation of 10 servers and 40 clients, a server
sends 6.4 MB, against 5.2 with release 0.3.0.

Two cases became worse:

- A mailbox that gets 5,000 cells of random senders during a short absence reads them in 1,331 rounds, with 400 clients online. Its test's limit was
  1,200, and is now 1,500.
- A reply with all sums can delay the next acknowledgements. At 9 kbit/s in a mock network of one lane, a client then misses some rounds. The warning
  about a slow link now needs two slow rounds.

A recipient can now prove that a cell came from a mailbox, by revealing the mask of its entry. Before, it could have forged the cell. No sound repair was found.
A flooder cannot crowd out an entry because only its sender writes it. Whatever the recipient computes from that entry and its keys, a verifier with those keys can repeat.

| option | why not |
|---|---|
| Ephemeral or erased entry keys | An entry still commits to 62 bits, and a dishonest recipient keeps the key. A first message and a restored backup need the static key. |
| Dummies with a valid tag for a random recipient | A tag then proves nothing, but the position still names a cell that decrypts to the text. |
| Entries with part of the position | The tag still proves who wrote to whom, and each omitted bit doubles the polls. |
| A secret-shared table | Any client can poll it, so a verifier can too. |
| Shuffled entries | That is release 0.3.0, in which a flood buries mail and blocking saves no poll. |
| No table, and [copies of the mailbox](sweeps.md#what-remains) | It is deniable, since a recipient can forge its replies. But 600 cells in one round would hide that round's mail for good. |

**Later corrections.**

- Classes let newer cells of other senders go first, so the deadline for reading now counts those.
- Without stamps, a sender's first message after an absence waited for all of that sender's cells. It now waits only for those of no later
  submission round, which the locators state.
- The longer preparations starved the polls of overloaded servers more often. Such a server now asks for a batch only once it has no preparation.
- With 300 mailboxes, 10 servers and uplinks of 1 Mbit/s, no round committed: the larger steps kept some connections silent for their idle
  timeout, and over 100 were closed. Extra keep-alives did not help, nor did a longer timeout only while the server receives much. It now grows up to
  fourfold while the link is busy in either direction. None is closed, and the commit takes 21 rounds of 10 s, of which 18 are transfers.
  That regression remains: with 1,254 sums instead of 512, those uplinks carry 122 mailboxes where 0.3.0 carried 300.
