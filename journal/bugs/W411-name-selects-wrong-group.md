# W411: a name selected the wrong group

**Found** by two models that tested release 0.4.0. `group leave desk`, meant for a stranger's invitation, closed the user's own "desk".
`delete --group` reported success, and kept the texts of a stopped group with that name.

**Cause.** All commands shared one ranking of the namesakes, which suited sending, and dropped the lower ranks without an error.

**Fix.** Each command states its `GroupPurpose`, which determines the groups that it applies to. A name that fits several of those is
refused, with a selector and the state of each. `group accept` no longer takes an own or a stopped group for the awaited invitation.

**Test.** `name_of_several_groups_is_refused_by_each_command_that_applies_to_more_than_one`.

**Cost.** While a namesake exists, `group show`, `group leave`, `delete --group` and `GET groups/by-name` need `NAME@OWNER` or the id.
