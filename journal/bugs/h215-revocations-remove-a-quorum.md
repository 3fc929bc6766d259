# H215: revocations could remove the last signers or holders of the rows

**Found by** a model that read the code. It is reproduced on ledger states, but five mass revocations on processes had not shown it.

**Cause.** A revocation waited only for the round quorum and the holders of the mailboxes. With 14 signers and t = 2, a certificate needs 9, but one block
could revoke down to 7. A revocation could also remove one of the last k + t members with all rows.

**Fix.** Such a revocation is postponed until a handover or a repair. The target may prevent both, so `submit` names the restart, and k + t holders count as
an outage, during which a restart order stays valid.

**Tests.** `revocation_waits_for_a_handover_if_too_few_signers_would_remain` and `revocation_waits_for_repair_if_too_few_holders_of_the_rows_would_remain`
fail without the fix.

**Cost.** A seized server stays a member meanwhile. The ledger cannot verify its report of the rows.
