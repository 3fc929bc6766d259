# L112: replacements in operators' slots did not wait for repair

**Found by** a model that read the code. A test of the ledger confirmed it. Nobody ran it on processes.

**Cause.** A replacement counted as usable from the next epoch on, whatever rows it had. Successive replacements could thus remove working servers until
too few held a row.

**Fix.** A working member is replaced only if over k + 2t active members, or all of them, hold all rows. A change of address does not wait.

**Test.** `working_member_is_not_replaced_while_repair_needs_its_rows` failed before.

**Cost.** The new server waits for the others' repair, and its status says so. An operator that stops the old server ends the wait, and the protection.
