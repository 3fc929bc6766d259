# W10: the documents contradicted each other

**Found by** a model that compiled the promises of 0.2.0. Another model compared each pair with the present code.

| no. | statements | state |
|---|---|---|
| 1 | An acknowledged message is delivered even if servers vanish, but 5 failed members can exceed the tolerance. | The README now states the tolerance. See [L19](l19-committees-and-votes.md). |
| 2 | A saved submission has no expiry, but its epoch closes. | See [L19](l19-open-epoch-limits.md). |
| 3 | A forwarded submission tolerates all members, but not if 68 key holders also restart. | See [L19](l19-committees-and-votes.md). |
| 4 | "Safe to go offline" means that all is delivered, but held messages do not count. | The code keeps the stronger one: with a held message, neither the page nor the command line says that it is safe. |
| 5 | A cancelled message is not sent, but may arrive. | Open, see below. |
| 6 | A plain copy of a client works too, but can lose a message. | See [L13](l13-restored-ratchets.md). |
| 7 | A server needs only `identity.key`, but a founder must back up `genesis.bin`. | The code keeps the stronger one: `server_recovers_from_damage_to_each_kind_of_file` damages the genesis. The manual is corrected. |
| 8 | A revocation is never refused, but must leave 3t + 1 members. | Open, see below. |
| 9 | Clients enforce their invitation's bound on t, but only until they have connected. | Open, see below. |
| 10 | A network stops after losing 40%, but rounds need three quarters. | Both hold: three quarters of the present members, and 3t + 1 for the t of the peak size. |
| 11 | A restart loses mail only with discarded rows, but also in a split. | `sign` names the round after which mail is discarded, and senders resend. See [L9](l9-restart-losses.md). |
| 12 | Below 7 days of budget submissions are refused, but can be accepted. | See [L1](l1-outage-expires-mail.md). |
| 13 | An online client sends in every round, but not under an expired statement or on a full disk. | See [H5](h5-lower-threshold-is-not-certified.md) and [S12](s12-full-disk-traffic.md). |

## Where the stronger statement cannot hold

**5.** Until it has acknowledgements, a client cannot tell a lost upload from a saved one, and it may never connect again. A saved cell must then
arrive. So the cancellation of a cell that has left must be refused, or be allowed to fail. Refusing would keep the text on the device, and resend it.
The command erases it and answers `may_arrive`. `message_that_is_cancelled_before_its_acknowledgements_does_not_arrive` is expected to fail.

**8.** A checked product needs 3t + 1 servers. With that many members, a revocation must stop all rounds, lower t, or be refused. The first strands
every saved message, and only the organizer may do the second. The ledger refuses, and `submit` says so. After an order that lowers t, or as a part of
a restart, the revocation takes effect. The [threat model](../../docs/threat-model.md#revocations) lists this limit and its test.

**9.** A client that enforced its invitation's bound for ever would send nothing after any order or restart that lowers t, against the promise that
those resume delivery. `client_without_its_epoch_file_accepts_the_lowered_threshold_and_four_key_holders` tests that promise, so
`connected_client_enforces_the_threshold_bound_of_its_invitation` is expected to fail. After its first epoch, a client enforces the t of the latest one, which only the organizer's signature lowers.
