# W95: a follower of the inbox can skip messages (open)

**Found by** a model that read the code, and confirmed by another with a unit test.

A complete listing, the page and `qpost inbox` show the messages. Only a script that keeps its `start_index` misses them.

| case | cause | state | test that is expected to fail |
|---|---|---|---|
| The user removes a damaged store. | The new one counts from index 0. | No fix was tried, for lack of time. That of [W70](bug-w70-restore-repeats-inbox-indices.md) would apply. | `follower_gets_the_first_message_after_the_store_is_removed` |
| The user ends a block during which release 0.2.0 received mail. | That release did not store the first hidden index. | [An attempt](bug-w5-unblock.md) repeated the contact's whole history. | `follower_gets_the_message_that_a_released_block_has_hidden` |
