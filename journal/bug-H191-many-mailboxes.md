# H191: the worker of a client with many mailboxes falls behind

Found by a model, and not fixed. It has no test yet, because the only symptom so far is wall time.

A client with 120 mailboxes ran for about a minute on 10 servers with rounds of 2 s, on a loaded machine. It then took over 90 s
to stop (2 of 2 runs of a dev build with optimization level 2). A release build of 0.3.0 stopped in time under the same load
(1 run). The builds differ, so the size of the regression is unknown.

A stop waits for the worker's queue, which has up to 64 replies per mailbox. The main thread used a whole core, and three stack
samples all had the worker inside a transaction of the store. One suspect is the backlog: a mailbox now has 1,254 sums instead of
512, and if each reply stores those of all mailboxes, a round's work is quadratic in their number. Count the bytes that a round
writes, which would also give a test without wall time.
