# L48: the remedy for damage could copy an empty mirror over the store

**Found by** a model, on processes. A store of 0.2.0 that first started on a full disk kept an empty `conversations.key.mirror`. After
damage to one key, the manual's remedy copied it over all keys.

**Cause.** The daemon creates both mirrors empty, and the opening fills them. Only a failed copy of the database removed its mirror.
An opening that failed earlier, as on a damaged header, left both.

**Fix.** A failed first copy of the key file erases its mirror, and a failed opening removes the empty ones. The next start tries again.

**Tests.** `first_opening_on_a_full_disk_leaves_no_incomplete_key_mirror` and `failed_first_start_on_a_damaged_store_leaves_no_empty_mirror`.

**Cost.** None. A crash during the first copy leaves an incomplete mirror until the next opening.
