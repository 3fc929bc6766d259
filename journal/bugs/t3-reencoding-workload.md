# T3: the re-encoding's latency test had lost half of its load

**Found by** a model that read the history. After a failure, f8d72e0 spread the messages over two recipients, because two cells in one column
exceed a fixed bound of 3 rounds by design.

**Fix.** `recipient_of_one_message_per_round_meets_every_deadline_during_a_reencoding` has the earlier load: one join, and 14
messages to one recipient. Each must meet the exact deadline of `read_model`, and rows must be published with k = 1 and k = 2.

That last assertion showed a second fault: 13 servers already have k = 2, so the older test's join starts no re-encoding. The new test
starts with 11. With 13 it met every deadline too.
