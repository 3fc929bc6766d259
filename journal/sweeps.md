# Sweeps after an absence (L14)

A model did this work, and another reviewed it. The figures are from the client's model of 500 servers and 5,000 online clients, with 1% of
the fetches lost unless stated.

## Problem

After 3 days away, 40 to 87 of 600 cells from random senders expired. The known issue blamed the slow search, but the search ended
4,000 rounds before the first row expired. The cause was the window. A row lagged for a third of its age, and then had one scan in the
last level, which had often passed before the search named the cell. A large backlog failed alike: 3 of 5,000 cells from 100 contacts expired.

## Decision

Every absence is followed by a *sweep*, which lasts as long as the worst search and the worst backlog would.

| cells, senders, absence | expired before | with the sweep | rounds |
|---|---|---|---|
| 600, strangers, 3 days | 40 | 0 | 1,897 and 2,343 |
| 5,000, 100 contacts, 3 days | 3 | 0 | 2,050 to 2,474, instead of 9,186 |
| 5,000, strangers, 3 days | not run | 0 | 7,919 |
| 1,000, strangers, 6 days | not run | 194 | |

A sweep's fetch costs 22 million multiplications, and a calculated 1.2 KB more per server than a short one. After 2,200 clients return, their
sweeps would take half of the long budget for a week. They are therefore admitted last, and only within a quarter of it: at most 1.2 MB per server and round.

Reading the oldest pages first exposed a fault that the newest had hidden by luck. A page with two lines makes 31 flooders look like ordinary
senders, and a contact's two cells took up to 17 rounds instead of 4 to 6. A stranger whose pages are open now has at least class 3.

## 20% of the fetches lost

| bursts of 5,000 | expired cells | bursts |
|---|---|---|
| From 100 contacts | 23 | 24 |
| From strangers | 3 | 24 |
| With the three changes below: 100 contacts, 200 contacts, strangers | 0 | 48, 48, 24 |

- Each class was matched alone, so two senders' cells could keep the same last scan. Small senders now share class 0 in the last levels.
- A lost pass is repeated for 31 passes instead of 7.
- The tests' model keeps rows for 10,080 rounds, and `qpost plan` for 10,862. In the former, 2% of the last scans follow the expiry. The
  last line uses the latter, with which the earlier code lost 4 cells in 48 bursts. The first two changes were not measured apart.

## Built and rejected: equal last levels

Three last levels of equal stride give each cell three late scans, where the geometric strides give it one.

| strides | burst of 400, rounds | 95% of 10,000, rounds | expired of a larger burst |
|---|---|---|---|
| **2, 7, 17, 37, 83, 211, 491, 1,223, 3,037** | 116 | 1,906 | 0 of 20,000, and 263 of 40,000 |
| 2, 5, 17, 41, 127, 397, 1,451, 1,523, 1,583 | 172 | 2,778 | 50 of 45,000 |

It slows common backlogs, exceeds the design's 2,500 rounds, and still loses mail. With 20% lost it gained nothing: 22 cells in 48 bursts.

## Pages of tags

Short pages needed 9 polls per line, and a line expires every 6 polls, so the sweep left absences of over 4 days losing mail. A cell now has 84 fields
instead of 93, and a dense copy of their tags, whose pages need 4.6. A line still has 5 rows with 5,000 clients, and 50 instead of 45 with 50,000.

| cells of strangers, absence | expired with the sweep alone | with tags |
|---|---|---|
| 1,000, 6 days | 194, with rows kept for 7 days | 0 |
| 2,000 and 5,000, 7 days | not run | 0 and 12 |
| 1,000, 7.4 days of a retention of 7.5 | not run | 5 |
| 10,000, 6 days | not run | 74 |
| 600 among 50,000 clients, 3 days, three times | 784 | 0 |

Rejected on paper: tags of 15 bits halve the pages again, but each is compared with several rounds, and false matches leave a gain of about 1.6.
Splitting each field into tags and positions needs no copy, but doubles the pages of a single sender.

## Resends of a burst beyond the fixed rate

On real processes, 24 mailboxes sent 240 messages with a retention of 20 rounds. In one run 56 expired, and the recipient named their sender. If it has
accepted that sender, the resends complete the inbox, and the test ends within 100 rounds. If not, it sends no receipts, so every resend is the whole burst again:
one run had 239 after 450 rounds. Limiting the resends to a recipient's 6 cells per round should end that, and is not built.

## What remains

A window gives a row 12 scans in its life, and some cells expire from about two thirds of the fixed rate on. Sweeps by all clients would add scans, for a calculated 5% more
bytes. A search still costs 4.6 polls per line, or 46 with 50,000 clients. These options would remove it. They were not built, and their costs are calculated.

| option | gain | cost |
|---|---|---|
| Secret-shared copies of each mailbox, one per 85 rounds | No search within the fixed rate | 4 MB per server and round, to reshare them in every epoch |
| Servers publish an absent client's padded mailbox reply in its unused slots. | The same, in 4% of the rows that the client would have added | Servers would submit for clients, and a client would need the key holders of every missed epoch. This is the most promising. |
| The sender's mask pads such a copy. | | A colluding sender would read the mailbox. |
