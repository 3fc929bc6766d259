# S438: servers outside the rounds kept their epoch keys

**Found by** two models that read the server's code.

**How it showed.** A revoked server, and one that had withdrawn or could not return, kept the keys of closed epochs. With t + 1 of those, recorded traffic
reveals recipients. A stall also kept a superseded key whole, instead of the link keys that pending submissions need.

**Cause.** Only a member that had caught up erased keys. The delay before a restriction counted in the ledger's round, which a stall freezes.

**Fix.**

- A server also erases by each verified state that it downloads to join. An unreachable one downloads whenever its certificate has expired.
- A revoked server gets no state. It erases its keys once more than t members have refused it as revoked. No epoch waits for a revoked key holder.
- The delay counts in the round of the attempt.

**Tests.** These failed before: `server_that_cannot_return_erases_its_key_only_once_the_epoch_has_closed`,
`revoked_server_erases_its_epoch_keys_whether_or_not_it_ran_during_the_revocation` and `superseded_key_is_restricted_during_a_stall_after_the_releases`.

**Cost.** None in traffic.

## What remains

| case | why | test that is expected to fail |
|---|---|---|
| A stopped or paused server | It learns nothing, and cannot tell a closed epoch from a network that has stopped too, whose saved mail needs its key. So no timeout, and no erasure at its departure, is safe. A paused server could reserve traffic for a later download, which was not tried. | `paused_server_erases_its_key_of_a_closed_epoch` |
| A stall in the five rounds before the releases, or during a sealed round | The restriction still requires the ledger to have reached the releases, without a sealed round. Whether the members' batches alone suffice was not proved. | `superseded_key_is_restricted_during_a_stall_before_the_releases` |
| A server that is refused for another reason, such as a reassigned slot, or a revoked one that reaches at most t of the members that it knows | It gets no state. | None |

A revoked server also keeps its chain key, and its shares of the mailboxes.
