# A mistyped client capacity stopped every server

**Found by.** A model that tested the released programs as separate processes.

**How it showed.** After an order for 6,250,000 mailboxes, each server aborted on an allocation of 12.8 GB, at every start.

**Cause.** The ledger accepted up to 2^24 mailboxes, whatever a round can carry, and a capacity cannot fall.

**Fix.** An order may raise the capacity only as far as one server deals at most 256 MiB of mailbox shares per round, and to at
most 65,536. The bound is calculated, not measured.

**Tests.** `capacity_beyond_the_frames_of_a_round_is_refused`.

**Cost.** 10 servers can raise the capacity to 13,107. A capacity that is already in effect stays, and still cannot fall.

**Rejected or failed.** The first version derived t from the number of members. A model that tested it found that one departure
from 10 servers quadrupled the bound (`departure_does_not_admit_a_much_larger_capacity`).
