# H437: 37 of 450 servers can stop a client's reading for 32 rounds

**Found by** a model, by calculation. It is open, and `altered_whole_rows_end_within_three_fetches` is expected to fail. These fixes were weighed on paper only.

| fix | obstacle |
|---|---|
| A canary or half rows in every third fetch | A third more bytes of polls, beyond the promised traffic of the reference network |
| A canary in every fetch, without the repetition | A sixth of the cells would wait two more rounds, beyond the promised latency. |
| Sharing canaries among clients | The servers can alter one client's replies alone. |
| A checksum of each cell under secret coefficients | It needs a further product, and so a higher reply quorum than the network has. |
