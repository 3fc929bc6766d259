# A forward step of the clock erased disappearing mail

**Found.** A model that reviewed release 0.5.0 ran one `inbox` on a stopped client whose clock was 9 hours ahead. It erased a new message with a
lifetime of 8 hours, although the uptime showed that only seconds had passed.

**Cause.** [S544](S544-slow-clock-keeps-message.md) counted forward steps on purpose, for paused virtual machines.

| option | a wrong step | a paused virtual machine |
|---|---|---|
| Count the step, as 0.5.0 did | Erases mail for good | Erases on time |
| Count only the uptime | Changes nothing | Keeps mail for the length of the pause |
| **Count the uptime, and a step that the servers' time confirms** | Changes nothing | Keeps mail until its first round online |

**Fix.** The third. The list of forward steps that [S723](S723-several-forward-steps.md) added is gone, and the record has version 2.
A step that is no longer counted can also be the correction of a slow clock. A later step back between two boots must then not mark
earlier timers as verified, or the next synchronization shortens them (`timer_that_starts_before_an_offline_correction_and_a_reboot_lasts_its_lifetime`).

**The same kind in `server status`.** The uptime behind "30 days at this rate", the age of the latest status and the age of the latest inbound probe were
differences of the wall clock. A board that started 3 days behind projected 0.6 GB where the others projected over 4,000. They now use `Clock::get_steady_millis`.

**Tests.** `forward_step_within_one_boot_shortens_no_timer`, `timer_counts_the_time_between_two_boots_but_not_an_earlier_step`,
`pause_of_a_virtual_machine_counts_once_the_servers_confirm_it`, `clock_step_changes_neither_the_uptime_nor_the_age_of_a_status`, `clock_step_does_not_age_an_inbound_probe`.

**Unchanged.** The idle lock, login codes and page sessions still end at a forward step. That loses nothing, and a paused virtual machine must
resume locked. A step that is first seen after a reboot counts, because nothing distinguishes it from the time that the device was off.
