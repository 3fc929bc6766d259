# H505: quick replacements ended the certificates

**Found by** a model that replaced servers as the volunteer's guide says, two at a time, on processes.

**How it showed.** After 10 to 20 replacements, 4 of 10 signers had lost their keys, and only a restart helped.

**Cause.** Handovers are limited to one per 3 rounds after a burst. The guide lets an operator go on once the new server is helping, and that ignored the signer set.

**Fix.** A server is not helping while it has no key of a signer set that lacks spare signers.

**Not chosen.** A handover without the rate limit: with 10 servers it is needed after 2 lost keys, which 2 Byzantine servers can claim in every block. Delaying the
replacement on the ledger does not help, since the old server has already stopped.

**Tests.** `member_without_its_signer_key_is_needed_until_the_handover_is_certified` and `each_fault_gives_one_finding` cover the new condition.

**Cost.** In a small network, a new server is helping up to 3 rounds later.
