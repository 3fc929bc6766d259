# H15: polls starve on overloaded servers

**Found by** a model, once, with 60 servers and 2,000 clients on 12 cores. **It is open, and no fix was tried.**

`polls_are_answered_on_overloaded_servers` reproduces it in the simulation, and is expected to fail. It raises the processor time
of each message on 10 servers with rounds of 10 s. At 14 ms, rounds still committed, but nobody read in 4 of 5 rounds. In another
run, commits stopped at 15 ms. The cause was not examined.
