# W35 and W36: gaps in blocking

**Found by** a model that tested the programs as separate processes.

## W35: a block missed an earlier key

**How it showed.** Mail from a name's earlier key was still in the backlog when the user blocked the name, and was then shown.

**Cause.** A block covered only the earlier keys that had a conversation.

**Fix.** It is stored for every earlier key. That pins no key, so it raises no notice of a key change.

**Test.** `block_covers_an_earlier_key_whose_mail_arrives_later`.

## W36: a follower misses a message from just before a block (open)

A script that polls `inbox?start_index` only after a block passes the index of a message that arrived before it. Unblocking gives new
indices only to the messages that arrived during the block. The message is in the conversation and in a full listing.

The client does not know the positions of its followers. New indices for all messages would repeat them to every follower that had
them, and listing the message during the block would not hide it. Recording the highest index that was listed before the block would
be exact for one follower, and has not been built.

**Test.** `follower_that_first_polls_during_a_block_gets_the_earlier_message` is expected to fail.
