# H439: a returning server needed 30 rounds for its snapshot

**Found by** a model that reran the earlier cases. Two of four runs with a snapshot of 9 MB and links of 4 Mbit/s did not catch up in 30 rounds.

| cause | state |
|---|---|
| The snapshot has the lowest priority, and got nothing while a round's frames waited. | It [keeps a part of the rate](h281-work-after-a-failure.md). Two runs then took 28 and 26 rounds. |
| A fifth download displaced the oldest, however far that had come. This was found by reading. | It displaces the least advanced one. The test is `large_frame_that_is_half_complete_is_not_displaced_by_newer_ones`. |
| One peer sent the whole snapshot, over a link that the rounds fill. At the full rate that takes 10 rounds, and a later run took 28.7. | Up to 13 peers send it, as below. |

## Several peers

No two servers have equal snapshots: they store them at different heights, and each collects its own precommits. A snapshot is therefore cut into chunks of about 16 KiB whose boundaries
follow from the content (FastCDC). A peer answers with the digests of its chunks, and so do up to 12 further ones. Each then sends chunks that it has in common with the first, the rarest
first. No stored format changes, and the application verifies the assembled snapshot as before.

| fault | rule |
|---|---|
| A peer alters or withholds a chunk. | A chunk counts only with its digest. A second peer is asked once it has nothing else to send, and further ones after a timeout. |
| The first peer's snapshot is false, or it withholds the chunks that only it has. | Further snapshots become targets at intervals that quadruple, up to four. They share their chunks. |
| A peer replaces its snapshot meanwhile. | It sends its new digests, and the common chunks are kept. |

**Tests.** `snapshot_from_peers_with_full_links_takes_at_most_four_times_its_transfer` fails with whole snapshots. Its padding is now pseudorandom, because equal chunks are downloaded only once.
`download.rs` has the faults. Another model reviewed the change, and found that a peer could cause a new request for its digests in every round trip, which is now paced.
On real processes, the case with 3.8 MB caught up in 4.2 rounds. A copy of it with 9 MB failed in its set-up on a saturated machine, so that size has not been measured again.

**Cost.** A peer that has been asked keeps its snapshot in memory until it stores the next. The digests add 0.2% per peer, and the last chunks can arrive twice. The precommits of the blocks since
the latest certified epoch differ among servers, and still come from one peer. A server that has lost its membership also joins through one, but outside the pacer's priorities.
Four peers that stall nearly complete snapshots keep their memory until a further one has come as far.
