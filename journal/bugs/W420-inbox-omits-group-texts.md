# W420: `inbox` and a follower omitted a blocked contact's group texts

**Found** by a model that read the code, and shown on processes. `inbox --limit 50` printed a text that `inbox` omitted.

**Cause.** The unfiltered listing had a filter of its own, which also hid the group texts from before the block.

**Fix.** It calls the common filter.

**Test.** `every_listing_keeps_the_earlier_group_texts_of_a_blocked_contact`.

**Cost.** One lookup of the sender's state for each listed message, instead of one for each sender.
