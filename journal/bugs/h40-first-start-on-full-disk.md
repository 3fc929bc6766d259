# H40: a first start on a full disk blocked reading and backups

**Found by** a model, on processes, with a restored client.

**Cause.** The daemon kept the store's lock while it waited for space for its first `api.json`, so commands could use neither.

**Fix.** A start without that file allocates its block first, in the attempt that unlocks the store on failure.

**Test.** `store_is_readable_while_a_first_start_waits_for_space_to_publish_its_endpoint` failed before.

**Cost.** Such a client sends no dummies until one block is free.
