# Dead servers could not be replaced during a stall

**Found by.** A model that tested the released programs as separate processes.

**How it showed.** The replacement of a dead server never joined, and showed no reason. With 25 of 76 servers lost, joins raised
the quorum, and were then refused.

**Cause.** Only a commit marked a member as inactive. The joining server took every `Rejected` for success.

**Fix.** During a stall the ledger probes its members. Those that do not answer can be replaced in their slots, and joins replace
them instead of raising t. A delayed join has its own refusal, which the server logs and shows in its status.

**Rejected or failed.** Allowing every replacement during a stall would let operators discard the shares of working servers when
the fewest are left. It was not built.

**Tests.** `server_whose_failure_stalls_the_rounds_is_replaced_after_a_probe`, `new_servers_replace_the_dead_ones_during_a_stall`
and `joins_or_a_lower_threshold_end_every_stall_in_which_the_ledger_decides`.

**Cost.** A replacement waits until 6 rounds after the latest committed one. Each member sends one report per 20 rounds of a
stall.
