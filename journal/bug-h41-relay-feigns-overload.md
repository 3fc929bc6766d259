# H41: one relay can feign an overload (open)

**Found by** a model that read the fix of H15. It was not shown on processes, because it needs a deviating server.

**Cause.** Every authentic copy of a record that has arrived counts as redundant. A relay that has kept one record of each of over a third of the
peers can replay them, and so keep a server's timeouts 4 to 16 times as long.

**Failed attempt.** A redundant copy counted only if a pull had requested it, and only one per pull. `new_mail_is_read_on_full_links_whose_rate_is_not_declared`
then failed, probably because too few copies counted in a real overload. The change was undone. Counting all copies in the range of a recent pull was not tried.

**Test.** `replayed_record_counts_as_no_redundant_copy` is expected to fail.
