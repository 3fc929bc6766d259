# L26: a late cell was undecryptable after five replies

**Found by** a model that tested release 0.2.0.

**Cause.** A session kept 5 receiving chains, and the cell was committed after the pair had started 6 more.

**Fix.** A session keeps 256, since the [fix of L2](l2-refusals-use-keys.md) made them small.

**Test.** `cell_decrypts_after_twenty_later_exchanges`.

**Cost.** About 70 stored bytes per chain.
