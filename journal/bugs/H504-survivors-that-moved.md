# H504: survivors that had moved during a stall prevented the restart

**Found by** a model that tested restarts on processes.

**How it showed.** Three of six survivors ran `set-address`. The survey missed them, and after `confirm-server` the order still had their old addresses.

**Cause.** A stalled ledger records no address, and the survey knew only the ledger's.

**Fix.** A report has the signed admissions of the members that wait for a new address. The survey asks those too, and keeps the address at which each member answered.

A reviewing model found that any invitee could sign a member's transport key with its own address, and so relay or drop that member's connections. The survey now accepts an address only
with the identifier that the ledger has for that key, and only for a member that has not answered.

**Test.** `survivor_that_has_moved_during_a_stall_is_a_founder_of_the_restart` failed before.

**Cost.** One field of the report, in protocol version 5.
