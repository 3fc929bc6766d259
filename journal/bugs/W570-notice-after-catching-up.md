# W570: a member that had caught up got a notice of loss

**Found** by a model that tested on real processes. A member returned, stayed until `is_catching_up` was false, and left again. It then had every text, and a notice of loss.

**Cause.** A line that expires with one reading is a possible loss, but the client reported that it had caught up after the first readings. The second ones had the lowest urgency.

**Fix.** The lines of an absence count as unread until both readings agree, and their second readings have the urgency of the first. The notices for a displaced
key and for a dropped list of announcers use the same test.

**Test.** `member_that_catches_up_between_two_absences_gets_no_notice_of_loss`, which was expected to fail.

**Cost.** Catching up takes two readings of each page. A member whose writers have over three pages in a column still leaves some lines of its online time to the long sweeps.
