# A member that has read everything gets a notice of loss (open)

**Found.** A model that tested the fix of L416 let a member miss 60 rounds twice, with a retention of 100, and catch up in between.
Release 0.4.0 gives no notice.

**Cause.** A line that expires without its second reading now counts as a loss, but a member counts as caught up after the first.

**Not fixed.** Dropping that notice would let an altered page hide a text again. The status must count the missing second readings,
which has not been tried. `member_that_catches_up_between_two_absences_gets_no_notice_of_loss` is expected to fail.

The same model found that W435 remains for six photos, because only 146 cells of a sender count as those of files.
`sender_of_six_photos_is_no_flooder` is expected to fail.
