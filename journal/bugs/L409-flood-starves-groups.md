# L409: one stranger's flood made group texts expire

**Found** by a model that read the code, and shown on processes by another: a stranger with 12 mailboxes floods a member.

**Cause.** A group's pages took only dummies, and a flood leaves none. The same mistake had three more forms, which the reading model showed:

- An announcer's page never displaced a cell of a sparsely scanned row. A flood of over a day has such a cell in every poll.
- Lines of age 19 to 54 outranked all older ones. If a column's new lines need all of its polls, a returning member never caught up.
- For an awaited writer, the newest page won every second reading, although it grows. An altered older page waited for its end.

**Fix.** Each page has a `Precedence` that grows with its age, and displaces lower polls in one pass of four. Only the sparse cells of small
senders are exempt. One pass in three prefers old lines. The polls are secret, so no request changes.

**Tests**, which each failed without their rule: `flood_of_any_size_does_not_stop_the_texts_of_a_group`,
`flood_that_has_reached_the_sparse_rows_stops_neither_announcements_nor_texts`, `new_lines_do_not_take_all_polls_from_old_ones` and
`altered_page_of_an_awaited_writer_is_read_again_although_its_newest_page_grows`.
`pages_of_a_group_delay_no_single_message_during_a_flood` guards the other direction.

**Cost.** A member with many writers, or with old lines, gives up to a quarter of its polls of a burst to pages, and half for lines that near their expiry. No bytes are added.
