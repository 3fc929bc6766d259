# H2: nothing ended the wait after most clocks were ahead

**Found by.** A model that fixed [the other parts](h2-corrected-clocks.md). It is reproduced in the simulation.

**How it showed.** With over two thirds of the clocks a year ahead, the ledger recorded that time. After the correction, rounds waited
for a year, and a restart order changed nothing. The monitor said "delivering mail".

**Cause.** Submissions, polls and keys are identified by their round, so the ledger's round never falls. The start of round 0 was a
constant. The status took a commit in the future for a recent one.

**Fix.** An order may move the start of round 0 back. `restart sign` does so if the ledger is over 4 rounds ahead of the surveying machine,
by that lead and 3 rounds. To everyone else it looks like an outage that has ended. Servers restart their tasks, and clients already take
the start from each epoch. The monitor and `server status` name the lead.

**Test.** `restart_resumes_rounds_after_all_clocks_were_a_year_ahead`, with and without a vote, and with a client whose clock was ahead too.

**Regressions.** A model that tested the fix found two. A ledger of 0.2.0 refused the moved start in the restart that would activate it
(`restart_that_activates_a_ledger_moves_its_start_back_but_not_forward`). An old copy of the organizer's directory with a higher serial never
imported it (`old_copy_of_the_directory_with_a_higher_serial_imports_the_moved_start`).

It also found a gap. If the clocks were ahead during a stall, only an epoch recorded that time. Empty rounds then committed, all submissions were
refused, the status was healthy, and each commit voided the restart order. The epoch's first round now counts for the status, and as an
[outage](h62-restart-while-rounds-commit.md) (`delayed_restart_resumes_mail_after_all_clocks_were_ahead_in_a_stall`).

Servers whose future round a restart had discarded entered no shuffle if they returned at the same stage number, since the driver kept that round.
It now drops it when the generation changes (`servers_with_a_discarded_future_round_return_at_the_same_stage_number`, which failed before). The monitor
took commits during a slow query for a lead, and now compares them with the times in the reports (`commit_during_a_slow_query_is_not_ahead_of_the_clocks`).

**Cost.** A surveying machine with a slow clock advances the round numbers needlessly, which takes up to 6 hours off each row's retention.
So does a parameter order after an unused restart order. The start cannot precede 1970. After a move, a former server can present the
earlier parameters with an old statement, so that a client which looks for a changed address accepts its key. The client still verifies the epoch.

**Still open.** If the ledger stalls for N rounds while the clocks are ahead, clients that follow them use those rounds, and skip them after the restart
(`clients_send_at_once_after_a_restart_although_the_ledger_stalled_while_the_clocks_were_ahead`). A model that tested the fix found that. No fix was tried: servers
would have to store their highest round, and report it to the survey.

The network does not resume without the organizer (`servers_and_the_monitor_report_that_rounds_wait_after_all_clocks_were_ahead`). Servers cannot tell clocks
that are ahead from an outage, so the ledger must record the time. It would have to move the start by itself afterwards, which was not built.
Clients would then take the time base of a statement's expiry from the servers instead of the organizer, and whoever can set most clocks back
could use up the range that the restart needs.
