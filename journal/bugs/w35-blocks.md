# W35 and W36: gaps in blocking

**Found by** a model that tested the programs as separate processes.

## W35: a block missed an earlier key

**How it showed.** Mail from a name's earlier key was still in the backlog when the user blocked the name, and was then shown.

**Cause.** A block covered only the earlier keys that had a conversation.

**Fix.** It is stored for every earlier key. That pins no key, so it raises no notice of a key change.

**Test.** `block_covers_an_earlier_key_whose_mail_arrives_later`.

## W36: a follower missed a message from just before a block

**How it showed.** A script that polled `inbox?start_index` only after a block passed the index of a message that had arrived before it.

**Cause.** Unblocking gave new indices only to the messages that arrived during the block.

**Fix.** A listing records the first hidden message that it passes, and unblocking renumbers from there. A listing from index 0 counts only
for messages that were never listed, because each `qpost inbox` would otherwise repeat a contact's history to every follower.

**Tests.** `follower_that_first_polls_during_a_block_gets_the_earlier_message`, which was expected to fail, and
`unblocking_repeats_a_listed_message_only_if_a_follower_has_passed_it`.

**Cost.** A listing of new messages writes one record. It succeeds without that on a full disk, and a follower can then still miss one.

No rule is exact for two followers. If one had the message before the block and the other did not, both send the same `start_index` after
the next message, and get the same answer. The client repeats the message in that case, unless the second follower started from index 0
during the block.
