# W740: an online member that had missed nothing got a notice of loss

**Found** as an inconclusive lead by a model that tested on real processes, and confirmed by another in the reading model. With 50 writers among 50,000 or
20,000 clients, the first notice came after 14,102 and 13,704 rounds. It did not occur with 2,000, 5,000 or 10,000 clients, which have more routine sweeps.

**Cause.** A member keeps 64 unconfirmed readings of a writer, forgot the oldest, and started no further one while 32 waited. With over four pages
in a column, that many always wait. Only long pages could then finish a forgotten line, and a large network admits too few.

**Fix.** The oldest 16 readings are never forgotten, and a forgotten line may always be read if its reading would be among those.

**Test.** `online_member_of_a_group_of_50_writers_among_50000_clients_gets_no_notice_of_loss`. Its scenario had 4,552 rounds with a notice in three
retention periods, and now has none. It was not run on real processes, which would need a week with 20,000 clients.

**Cost.** None in bytes. With 80 writers among 50,000 clients, which takes several groups, the polls do not suffice for two readings of
each line. That notice remains, and is true: an altered page could have hidden a text.
