# H135: an epoch that nobody could reshare kept a server from joining

**Found by** a model, on real processes, in 1 of 6 runs. Five of 15 servers restarted with t = 1, two of them former members. The others returned, but the
fifteenth was refused, because it would raise t to 3. No mail was lost.

**Cause.** The former members had erased the keys with which the restart readmitted them, so 3 of the first epoch's 5 holders had keys. Once t was 2, its
submissions needed 4, and a pending one kept it open. An epoch set no limit on t only if its keys were too few under its own threshold.

**Fix.** It sets none if they are too few under the current threshold. A further rise takes nothing from its submissions, which cannot be reshared already.
Copies of two stuck networks then grew to 15 members on processes.

**Test.** `open_epoch_limits_the_threshold_only_while_enough_of_its_keys_exist` expected the refusal with 2 lost keys. It now expects it with 1, which leaves
exactly the current quorum, and the join with 2. That failed before. The rise to t = 2 was [a bug of its own](h142-threshold-exceeds-intact-keys.md).
