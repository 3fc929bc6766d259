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

## The rules in detail

This describes commit e3cc622f.

### The table

Each committed submission has a public *entry*: a *tag*, and x plus a *mask*. Both are pseudorandom functions of the static pair key, the
two mailboxes and the round, and are random in a dummy. They are the last and the first element of the submitted body, and bypass the
shuffle. Holders store their shares of the entries with the bodies, and open them only by [publishing](../docs/protocol/round.md#7-publish).

A commit has at most three submissions per sender. Its first submissions form a *line*, its second ones the next, and so on. Lines are
dropbox rows that follow the commit's bodies, so they are repaired, re-encoded, voided and expired with those. The ledger maps lines to
rows, and each mailbox reply binds the range of retained lines.

In line l, sender s has column (s + floor(l / 558)) mod 12, and the 12-element *field* floor(s / 12). A cell has 84 fields, and then a copy of their tags. The entry is
at offset 2 (l mod 6) of the field, among zeros, so the sum of six lines has all their entries. A poll reads a *page* of such sums like a
cell. Servers assemble pages during the scan.

| page | senders | lines | in windows |
|---|---|---|---|
| Short | 28 | 18 | 1.25% of the entries for the newest, and 2.5% for the others at a prime stride |
| Long | 1 | 558 | All since the oldest [lagging](../docs/protocol/schedule.md#catching-up) row |
| Tags alone | 84 | 13 | 1.25%, at a prime stride |

Pages have fewer lines if a codeword's lanes do not divide 12.

### The search

A sender's *residual* is its total minus its positions that the client has found.

1. The client polls each residual that is a position of the gap. That finds any sender's only cell.
2. It reads the pages of the senders that have a residual, contacts first, and subtracts each cell that they name.
3. If the sender sums do not decode, it reads the pages of its contacts, and then everybody's, oldest first. Contacts do not go first if they
   need over 4,096 pages and over a quarter of all. For everybody's, it reads the pages of tags first, and a sender's own page as soon as a tag matches.
   Pages of tags finish no sender.

A sender is finished once its residual is zero, or each of its pages has been read twice with the same content. The gap ends once all are,
or the cell sums decode. A message waits only for the cells and the residual of its own sender.

Unread cells are keyed by sender and position, and a cell whose envelope names another sender is junk. A false entry or a copied body
therefore neither probes nor suppresses another sender's cell.

In the [model](../docs/protocol/schedule.md#rounds-until-mail-is-read) of 5,000 clients, each flooder sends a cell in every round of a 3-day absence:

| flooders | cells of a contact | median rounds until they are read |
|---|---|---|
| 60 | 1 | 2 |
| 60 | 2 | 4 |
| 60 | 30 | 26 |
| 200 | 1 | 4 |
| 200 | 30 | 15 |

### Mail of earlier releases

Up to 0.3.0, a mailbox was 512 plain power sums of x, and a stored cell started with a public *stamp* of its commit's rounds, and a tag.
[legacy/](../crates/qpost-protocol/src/legacy/mod.rs) has what is needed to read those.

- The old sums became the first 512 cell sums. A difference across the upgrade yields up to 256 new cells from the upper sums, or more
  through the search, and then up to 511 old cells.
- For more, windows have *index pages* until the old rows expire. Each has the stamps and tags of one column in up to 187 rows.
- A submission of an old epoch has its old tag as the mask, and its round as the tag.

### Limits

- Over 512 cells from over 113 senders need a search of everybody, until at most 512 are unknown. That costs one poll for every 1,092 senders
  in each missed line, and two per cell. With 5,000 clients a line takes 4.6 of a round's 6 polls, so the search outruns expiry: 15,000 cells of
  strangers after 3 days are all read, and 2,000 after 7 days. With 50,000 clients it does so only for a recipient with 8 mailboxes.
- A recipient can use an entry to prove who submitted a cell.
- If two copies of a client send to one recipient in one round, and a lost ledger block lets both commit, the equal tags show that this
  client sent mail.
