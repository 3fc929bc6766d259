# H439: a returning server needed 30 rounds for its snapshot

**Found by** a model that reran the earlier cases. Two of four runs with a snapshot of 9 MB and links of 4 Mbit/s did not catch up in 30 rounds.

| cause | state |
|---|---|
| The snapshot has the lowest priority, and got nothing while a round's frames waited. | It [keeps a part of the rate](h281-work-after-a-failure.md). Two runs then took 28 and 26 rounds. |
| A fifth download displaced the oldest, however far that had come. This was found by reading. | It displaces the least advanced one. The test is `large_frame_that_is_half_complete_is_not_displaced_by_newer_ones`. |
| One peer sends the whole snapshot, over a link that the rounds fill. At the full rate that takes 10 rounds. | It remains. Parts from several peers need a snapshot format that is equal on all servers, which was not tried. A later run took 28.7 rounds. `snapshot_from_peers_with_full_links_takes_at_most_four_times_its_transfer` is expected to fail. |

**Cost.** Four peers that stall nearly complete frames keep their memory until a further one has come as far. They can displace honest downloads, whose intervals
quadruple until one completes.
