# W797: the page opened a conversation with unread mail as empty

**Found** by a model that tested the page in a browser. 160 texts had disappeared without being marked as read.

**Cause.** `first_unread_position` stayed at an erased message, and the page loads 50 positions from there.

**Fix.** The listing of conversations looks up the first unread message that exists.

**Test.** `first_unread_position_is_that_of_an_existing_message`.
