# H83: a restored directory kept a key that its slot did not have

**Found by** a model, on real processes. A restored directory granted a slot again before its operator joined with the first grant. A grant that
was signed after the next import could not replace the server, and `revoke --operator` named the wrong key.

**Cause.** An import compared only names. An operator's key follows from the time of its first grant.

**Fix.** An import takes that time from the ledger's grant, for the slot and for the unused ones that shared its key.

**Test.** `import_adopts_the_key_with_which_a_slot_has_joined`.
