# A large snapshot was never installed

**Found by.** A model that reviewed the size limits, and reproduced it on separate processes.

**How it showed.** A returning server aborted about 40 downloads of 3.8 MB in a minute, and never caught up.

**Cause.** Catch-up asked a further peer every few seconds, and the fifth incomplete frame evicted the oldest. A join started a
download every 2 s, and had fixed timeouts of 30 s, 60 s and one round. Departed servers stayed in the state for ever.

**Fix.** While a download runs, further ones start at intervals that quadruple. A join gets the snapshot in chunks with a timeout
each, and installs it, because the server may lose its membership during a long download. The ledger keeps only the key of a departed server after a retention period, once its grant has expired.

**Rejected or failed.** Asking nobody else while bytes arrive would let one slow sender hold a server for hours. It was not built.

**Tests.** `snapshot_that_takes_many_retry_intervals_is_installed`,
`joining_server_downloads_a_snapshot_that_takes_longer_than_the_response_timeout` and
`departed_server_is_pruned_after_its_grant_and_a_retention_period_have_ended`.

**Cost.** A slow link still carries several copies. Each departed server still takes 36 bytes.

The first version also forgot the key. A model that tested it found that a server could then not return after 31 days.
