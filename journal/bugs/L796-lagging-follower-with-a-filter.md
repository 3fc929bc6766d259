# L796: a lagging follower with a filter skipped a hidden message

**Found** by a model that read the cause of [W795](W795-follower-with-a-filter.md). Another listing had returned the message, its sender was then blocked, and the follower passed it.

**Cause.** A filtered listing did not record the hidden messages that it passed, so the unblocking gave them no new index.

**Fix.** All listings take the same path. A listing from index 0 need not be a follower's, so it records only the messages that nobody has listed.
`inbox --follow` therefore leaves that index as soon as the inbox has a message.

**Test.** `lagging_follower_with_a_filter_gets_a_hidden_message_after_an_unblocking`.
