# T1040: the linking test panicked with 50 and 100 servers

**Found by** a model that ran `qpost-lab link-test --servers 100 --clients 200 --rounds 16 --seed 1 --coalition targeted`.

**Cause.** The test derived the lanes of a submission from the number of servers, by the current rules. The genesis has the rules of
protocol version 4, so that stored blocks replay, and a network's first epoch keeps their lanes. CI ran only sizes at which both agree.

| servers | 47 | 50 | 100 | 200 | 500 | 1,000 |
|---|---|---|---|---|---|---|
| Lanes of the first epoch | 12 | 12 | 22 | 43 | 108 | 215 |
| Lanes of later epochs | 11 | 11 | 21 | 41 | 101 | 201 |

**Fix.** A server reports each share with its epoch, and the test attacks each cell with that epoch's lanes. The coalition's size is the
threshold of the commits. The view test compares shares without decoding them, and the decoders of rows and mailboxes already took their
lanes from the servers. `link-test --dir` still assumes the founding code of the dropbox, and fails with an error if the disks lack it.

**Test.** `shares_are_attacked_with_the_lanes_of_their_own_epoch` runs 47 servers, the fewest at which the lanes differ, through both epochs.

**What the first epoch costs.** It keeps its lanes. With 500 servers its uploads are 6.5% smaller than later ones, so **a run of under 60 rounds
understates the bytes of submissions, relays and forwarding by that much**. Its input quorum is 308 instead of 301, so the ledger replaces it
after 5% of its key holders have changed instead of 10%, which costs each client one further epoch. Replacing it at once would cost the same in every network.
