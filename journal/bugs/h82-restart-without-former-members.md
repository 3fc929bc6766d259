# H82: running former members could not take part in a restart

**Found by** a model, on real processes, in two ways. Six or eight servers ran, and no restart was possible.

| trigger | cause | fix |
|---|---|---|
| They had joined, moved or been replaced since the previous import. | The survey asked only the directory's endpoints and the ledger's members. | Reports name the latest 1,024 former members, and an import records their endpoints. |
| An earlier restart had lost too many survivors for its first certificate. | A returning server accepted only a certified state, so it never reached that of the survivors. | A server that has a state also accepts a later one that follows from the organizer's order. |

**A regression, found by a model that tested the fix.** One server with a failed restart drew a whole returning quorum out of the old ledger. A server now
accepts that state only if the members that it omits are no consensus quorum
(`returning_quorum_resumes_beside_one_server_with_a_restart_without_a_certificate`).

**Open.** Otherwise the two groups stay apart, and a restart needs 5 servers in one of them. A model showed that with 3 and 4 of 16 servers, which the
first version had restarted. A returning server cannot know whether the rest of its quorum will follow, so only the organizer can decide. That needs
an order that servers in both states can apply, which was not built. `four_returning_members_and_three_servers_of_a_failed_restart_are_restarted` is
expected to fail.

**Tests.** `survey_asks_former_members_that_the_organizer_has_never_confirmed` and
`former_members_take_part_in_the_restart_of_a_restart_without_a_certificate`.

**Cost.** A survey can take 20 s longer per 128 former members that do not answer. Whoever has an unused order could already strand a server that was
offline since the survey through the mesh, and can now do so as its bootstrap peer too.
