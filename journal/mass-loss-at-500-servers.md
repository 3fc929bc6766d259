# The loss of 30% of 500 servers

A model made this run.

## Question

Do sending and reading resume within 6 rounds of 60 s when 150 of 500 servers are killed, with 5,000 clients at saturated load, a prefilled
dropbox and newcomers that still repair?

One machine cannot answer it. With 32 cores and 125 GB, [this size](five-hundred-servers-on-one-machine.md) needed rounds of 90 s without any repair,
and ran out of memory with 0.02 days of rows. Runs of 100 servers there cannot show the congestion of the narrowest replies, or the tail of 5,000 clients.

The smallest cluster has about 100 cores: the servers need about 2,000 processor seconds per round, most of them in a third of it.
