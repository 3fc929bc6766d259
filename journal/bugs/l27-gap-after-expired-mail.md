# L27: new mail was undecryptable after much earlier mail had expired

**Found by** a model that tested release 0.2.0, with 2,064 expired cells of one sender.

**Cause.** The library skips at most 2,000 keys of a chain.

**Fix.** Since the [fix of L2](l2-refusals-use-keys.md), a message can skip 262,144. That is 182 days of one mailbox's cells.
Beyond it, the sender must be online to answer a session request.

**Test.** `released_chain_keeps_its_skipped_keys_and_crosses_a_long_gap`.

**Cost.** One HMAC per skipped key.
