# H142: t rose beyond what the remaining keys of an open epoch could reshare

**Found by** a model that read the code. The snapshots of two [stuck networks](h135-epoch-without-keys-blocks-growth.md) confirmed it: t had risen to 2, which
needs 4 keys of an epoch that had 3. Their pending submissions were not saved. One that is saved before the keys are lost would be stranded as well, until its
sender resends it.

**Cause.** The limit on t counted a key holder as present although it had reported the loss of its key.

**Fix.** It counts only those with their keys. The rise waits until they have delivered the epoch's submissions, and released it.

**Test.** `members_without_their_keys_do_not_let_the_threshold_exceed_what_the_others_can_reshare` failed before.
`open_epoch_limits_the_threshold_only_while_enough_of_its_keys_exist` relied on that rise, so it now records its second loss afterwards.

**Cost.** Joins wait for such an epoch. In 12 simulations of that restart, all 15 servers were members 10 to 12 rounds after their return.

**One absent holder.** The limit counted only active holders, and lapsed once those were too few. One missed commit thus let t rise. It now also
counts the intact holders that are members. The first test has that case, and failed before.
