# W95: a follower of the inbox can skip messages (partly open)

**Found by** a model that read the code, and confirmed by another with unit tests.

A complete listing, the page and `qpost inbox` show the messages. Only a script that keeps its `start_index` misses them.

## The removal of a damaged store

**Cause.** The new store counted from index 0. A model showed it on processes.

**Fix.** As for [W70](w70-restore-repeats-inbox-indices.md), a store that replaces another starts at the Unix time in milliseconds.

**Test.** `follower_gets_the_first_message_after_the_store_is_removed`, which was expected to fail.

**Cost.** Indices then have 13 digits. So have those of a client that release 0.2.0 created and never opened.

A model that tested the fix noticed that a crash during the creation of the first store could leave the file `new-client`, so that the store's
replacement counted as the first. Each opening now removes it (`removed_store_is_noticed_after_a_crash_during_its_creation`). No proxy was at
risk, since storing one already removed the file.

## Open: the end of a block during which release 0.2.0 received mail

**Cause.** That release stores a block as one flag, and nothing when it lists the inbox.

**No exact fix exists.** Take two runs of 0.2.0, in which an unaccepted contact writes, another contact writes, and a follower polls. In one the user
blocks the first contact before all that, and in the other after it. Both leave the same records, and both followers next poll from index 2.
One has the first message and the other lacks it, so any rule skips it for one or repeats it for the other. With more messages, a rule that skips none
repeats the contact's whole history, as [an attempt](w5-unblock.md) did. A script that acts on each message would act on all of them again, whereas
one listing from index 0 recovers the skipped ones.

**Test.** `follower_gets_the_message_that_a_released_block_has_hidden` is expected to fail.
