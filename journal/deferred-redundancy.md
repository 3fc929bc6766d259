# A fetch's redundancy on request

A model did this work, and another reviewed it.

## Problem

A client of the reference network may move 75 KB per round. The [reference run](large-runs.md) reported 79.4. Its seven measured rounds had four with polls, and eight
rounds average 78.3. The plan had 74.9 with wide lanes, and so no margin. About 8 KB of a narrow round only locate wrong shares, and a healthy round has none.

## Changes

KB per client and round at 500 servers, counted from the encodings.

| change | narrow lanes | wide lanes | price if Byzantine servers force the fallback |
|---|---|---|---|
| **A mailbox reply has D + 1 shares, and the sum of a quorum's authenticators.** Its remainder follows on request. | -6.6 | -5.1 | The earlier bytes and about 60 more, and 0.02 rounds plus a round trip |
| **An upload has only the syndromes of whole rows under the first pads.** The gateway requests the others. | -1.7 with whole rows | The same | The earlier bytes, and a round trip that overlaps the layers |

The client recomputes each authenticator from the interpolated polynomial. An altered polynomial differs at one of the D + 1 honest servers of the quorum, so the sum then has a PRF value
that nobody else knows. The quorum and the 62 bits are those of the full reply. Whether the sum fails depends only on the errors.

Neither fallback has a flag or a backoff, so it causes no other. The remainder is requested at a fixed time after the reply, which hides how long the device took to verify it. A gateway
requests the syndromes once it has the attempt's plan, or once over t servers have sent shares of another format. It holds those shares until the client has answered, and only then starts its timeouts.

| median KB per client, one run of each version, with 100 servers and 600 clients | before | after |
|---|---|---|
| Processes, 12 rounds | 71.2 | 66.9 |
| Simulation of the reference links, 14 rounds | 63.9 | 60.1 |

[Dealing by upload](dealer-turns.md#measurements) describes those runs. The two changes were measured together. In the next reference run, the median client moved 67.4 KB
in eight rounds with wide lanes and without canaries, which add a planned 0.7.

## Not built

| option | calculated gain, KB | why not |
|---|---|---|
| A header flag with a backoff, in place of the request | None | Each return to the short reply would lose a round's mailbox. |
| The gateway interpolates the mailbox, as it does for polls. | 2.9 to 4.5 | Colluders know any challenge that all servers share. One that follows the result takes another exchange among all servers, and gives back about half of the gain. |
| No MACs in a fetch without polls | 0.9 | Any candidate gateway could have the mailboxes of absent clients sent. |
| All sums in every eighth round | 1.1 | It delays the recovery from a flood. |
| The changes of an epoch in place of all key holders | About 1 | An epoch costs a client about 90 KB once an hour, which `qpost plan` omits. |

The goal of 50 KB is below this design's [bound](roofline.md#a-client) of 56 KB.
