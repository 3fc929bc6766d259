# H486: a server that moved during an outage kept its old address

**Found by** a model that tested the organizer's tools on processes.

**How it showed.** With 3 of 10 servers down, the ledger postponed a fourth one's address for as long as they stayed down, and the status blamed the firewall.

**Cause.** A new address waited, like a replacement, until 80% of the members were usable. It discards no share, so absent members are no reason to wait.

**Fix.** Under the rules of protocol version 5, it waits only while a fifth of the members have a key that counts as lost, which the next epoch ends.

**Test.** `member_changes_its_address_while_30_percent_are_absent` has the refusal under the old rules, and the success under the new.

**Cost.** None.
