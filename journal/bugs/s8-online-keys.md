# An old directory missed online keys and slots

**Found.** Models that tested the programs restored the organizer's backup. `revoke --online-keys` was "in effect" while a later
key still revoked, and a revoked operator used a later slot (S14).

**Cause.** Each order listed only what that registry knew.

**Fix.** One order revokes all online keys issued before its time. A new key carries the organizer's statement of its time, which
`revoke-online` submits first. Revoking an operator also revokes its grant's key.

A first version did not record these orders. A model that tested it showed that later orders omitted them, and that a fast clock
voided later keys. The registry now keeps both, and registers no key before its cutoff.

**Tests.** `revocations_of_keys_and_grants_are_repeated_and_spare_a_later_key_after_a_fast_clock`,
`old_copy_of_the_directory_revokes_later_online_keys_and_no_future_one`,
`old_copy_of_the_directory_revokes_the_later_slots_of_an_operator`.

**Cost.** The first use of a key takes one more block. The order relies on the offline machine's clock.
