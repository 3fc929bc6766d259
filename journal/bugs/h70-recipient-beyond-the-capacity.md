# H70: a client panicked on a recipient beyond its epoch's capacity

**Found by** a model that read the code. It is reproduced against mock servers.

**Cause.** After an order raises the capacity, a client can have a new mailbox in its directory before it has the new epoch. The earlier
epoch's cells cannot address that mailbox, and building one panicked.

**Fix.** The client sends a dummy instead, and queues the cell again.

**Test.** `message_to_a_mailbox_beyond_the_capacity_of_the_epoch_waits_without_a_panic`.
