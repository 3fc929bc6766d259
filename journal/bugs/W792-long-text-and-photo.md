# W792: a long text and a photo named their sender as a flooder

**Found** by a model that tested the client on processes. Both had waited for an absent recipient.

**Cause.** After 12 finished cells without a caption, the unread ones counted as texts. One text can have more.

**Fix.** Unread cells count as chunks until 12 are invalid. See also [W791](W791-file-hides-a-flood.md).

**Test.** `sender_of_a_long_text_and_a_photo_is_no_flooder`.

**Cost.** After an absence, a burst of under 312 short texts is named once 20 are read, instead of 12.
