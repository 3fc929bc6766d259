# Unblocked mail stayed hidden

**Found.** A model that tested the programs found that `inbox --follow` never printed mail from during a block, and that
`--unblock` left the history hidden after a key change.

**Cause.** Followers had passed the hidden indices. A block applied to one identifier, and a name resolves to its latest.

**Fix.** Unblocking gives the messages from during the block new indices, in order. Blocking and unblocking also apply to the
earlier identifiers of the name.

**Tests.** `follower_of_the_inbox_gets_each_message_once_across_a_block`, `block_covers_the_earlier_keys_of_a_name`.

**Cost.** A block from 0.2.0 has no recorded start, so its end moves all of that contact's messages, and a running follower can
print one again.
