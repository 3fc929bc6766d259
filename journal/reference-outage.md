# The reference network with slack, slices and a budget

## Question

Sixty simulated servers survive the loss of 30% with these changes. Do 500 real ones, on real TCP, and what do their healthy rounds wait for now? One machine cannot tell: the
[collapse](where-time-goes.md#after-the-loss-of-30) came from 50 slow links, 16 spare servers and lost packets, and slices have never run at that size. The layout is that of the first table, with fewer rounds.
