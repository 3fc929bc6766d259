# W795: a follower with a filter got old messages again after an unblocking

**Found** by a model that tested the client on processes, with `inbox --follow --unread` and `--follow -n 0`.

**Cause.** Only a listing without a filter was recorded, so a block took every message for unlisted.

**Fix.** Every listing records how far its caller has passed the messages: by sender if it selects senders, and otherwise for all. A result that reaches its limit does not count. A third model found that no result with a limit did.

A first fix recorded only the `start_index` of a filtered listing, and for all senders. A model that tested it on processes still got a repetition, and a new follower missed a hidden
message (`block_before_the_next_poll_of_the_only_follower_repeats_no_message`, `new_follower_gets_a_hidden_message_that_only_the_follower_of_another_sender_has_passed`).
A second model found that the first fix renumbered hidden messages which the filter had not selected. A listing now records only the selected ones.

**Tests.** `only_follower_gets_no_message_twice_after_an_unblocking` and `follower_of_one_sender_makes_no_other_follower_repeat_a_message`.

**Cost.** A filtered follower writes to the store once after each new message.
