# W795: a follower with a filter got old messages again after an unblocking

**Found** by a model that tested the client on processes, with `inbox --follow --unread` and `--follow -n 0`.

**Cause.** Only a listing without a filter was recorded, so a block took every message for unlisted.

**Fix.** Every listing records that its caller has passed its `start_index`. A filtered one does not record its result, since that omits messages which nobody has got.

A second model found that the first fix renumbered hidden messages which the filter had not selected. A listing now records only the selected ones.

**Tests.** `only_follower_gets_no_message_twice_after_an_unblocking` and `follower_of_one_sender_makes_no_other_follower_repeat_a_message`.

**Cost.** A filtered follower writes to the store once after each new message. A block before its next request still repeats that message.
