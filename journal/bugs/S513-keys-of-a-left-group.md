# S513: a group that was left stayed decryptable

**Found** by a model that tested release 0.4.0. After `group leave` and `delete --group`, the device's own commands recovered the key and the texts.

**Cause.** The earlier ratchet states of the owner's conversation decrypted the snapshots, and only a deletion in that conversation erased them.

**Fix.** Leaving erases those states and a restored backup's secret. So does each later snapshot with a key, for the states. An invitation in an opening cell stays
decryptable, like any opening cell.

**Test.** `member_that_leaves_erases_the_ratchet_states_that_decrypt_its_snapshots`.
