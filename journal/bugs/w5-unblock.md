# Unblocked mail stayed hidden

**Found.** A model that tested the programs found that `inbox --follow` never printed mail from during a block, and that
`--unblock` left the history hidden after a key change.

**Cause.** Followers had passed the hidden indices. A block applied to one identifier, and a name resolves to its latest.

**Fix.** Unblocking gives the messages from during the block new indices, in order. Blocking and unblocking also apply to the
earlier identifiers of the name.

**Tests.** `follower_of_the_inbox_gets_each_message_once_across_a_block`, `block_covers_the_earlier_keys_of_a_name`.

**Cost.** A hidden message changes its index.

**Second test.** Another model found that the first version repeated a contact's whole history after a block from 0.2.0, which
did not store when it began. The first hidden message is now recorded at its arrival:
`end_of_a_released_block_repeats_no_earlier_message`. Messages that 0.2.0 received during a block cannot be told from earlier
ones, so they keep their indices, and only a complete listing shows them.
