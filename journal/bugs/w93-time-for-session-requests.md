# W93: the manual gave a restored client too little time for its session requests

**Found by** a model that read the code, and confirmed by another in the same way.

**How it showed.** A user who stayed online for the stated 40 rounds after a restore could leave before some contacts had a session request. Their
next message then waits for a resend.

**Cause.** Each cycle of 40 rounds has its own order of slots, so two slots of a contact can be 79 rounds apart.

**Fix.** The manual states two cycles: 80 rounds, or 8 per contact beyond 32. The client is unchanged. An earlier request would need the slot of
another contact, whose receipt [no other cell may move](../receipts.md).

**Test.** `each_contact_has_a_slot_within_80_rounds_or_8_per_contact_from_any_round` checks the new figures.
