# W10: the documents contradicted each other

**Found by** a model that compiled the promises of 0.2.0. Another model compared each pair with the present code.

| no. | statements | state |
|---|---|---|
| 1 | An acknowledged message is delivered even if servers vanish, but 5 failed members can exceed the tolerance. | The README now states the tolerance. See [L19](bug-l19-committees-and-votes.md). |
| 2 | A saved submission has no expiry, but its epoch closes. | See [L19](bug-l19-open-epoch-limits.md). |
| 3 | A forwarded submission tolerates all members, but not if 68 key holders also restart. | See [L19](bug-l19-committees-and-votes.md). |
| 4 | "Safe to go offline" means that all is delivered, but held messages do not count. | Staying online does not send a held message. The command line says "all delivered" only without any, and the manual now names the exception. |
| 5 | A cancelled message is not sent, but may arrive. | The page says that it may arrive. A cell that has left cannot be recalled, also after a deletion. |
| 6 | A plain copy of a client works too, but can lose a message. | See [L13](bug-l13-restored-ratchets.md). |
| 7 | A server needs only `identity.key`, but a founder must back up `genesis.bin`. | The code keeps the stronger one: `server_recovers_from_damage_to_each_kind_of_file` damages the genesis. The manual is corrected. |
| 8 | A revocation is never refused, but must leave 3t + 1 members. | The operator limit never refuses one. The ledger refuses one that would stop all rounds, and `submit` says so. |
| 9 | Clients enforce their invitation's bound on t, but only until they have connected. | Afterwards they enforce the t of their last epoch, which only the organizer's signature lowers. The manual is corrected. |
| 10 | A network stops after losing 40%, but rounds need three quarters. | Both hold: three quarters of the present members, and 3t + 1 for the t of the peak size. |
| 11 | A restart loses mail only with discarded rows, but also in a split. | `sign` names the round after which mail is discarded, and senders resend. See [L9](bug-l9-restart-losses.md). |
| 12 | Below 7 days of budget submissions are refused, but can be accepted. | See [L1](bug-l1-outage-expires-mail.md). |
| 13 | An online client sends in every round, but not under an expired statement or on a full disk. | See [H5](bug-h5-lower-threshold-is-not-certified.md) and [S12](bug-s12-full-disk-traffic.md). |
