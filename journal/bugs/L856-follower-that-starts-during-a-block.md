# L856: a follower that started during a block skipped a hidden message

**Found** by a model that read the fix of [L796](L796-lagging-follower-with-a-filter.md), and confirmed by a directed test. Another listing had returned the message before the block.

**Cause.** The first poll of a follower equals a single listing, which must not make an unblocking repeat old messages.

**Fix.** `inbox --follow` marks its first poll, and so does a program with `follow=true`. An unblocking then gives a new index to each message that this poll has hidden.

**Without that mark no fix exists.** Let a follower be up to date when a block starts. Either somebody lists the inbox once and the follower continues, or it ends and a new one starts.
The client gets the same requests in both cases. The first forbids a new index, and the second requires it.

**Test.** `follower_that_starts_during_a_block_gets_a_message_that_another_listing_has_returned` failed without the fix. A run on processes then showed that the command did not pass the mark to a running client
(`follower_of_a_running_client_makes_an_unblocking_list_a_hidden_message_again`).

A model that tested the fix found that a follower still passed the message on a full or read-only disk. It now waits there (`follower_from_index_0_waits_at_a_hidden_message_that_cannot_be_recorded`),
unless it has asked for only the latest messages.

**Review.** Another model read the change, and found no fault.

**Cost.** As documented, a second follower then gets those messages again.
