# H276: a wiped server gets no ledger before the first certificate

Found by seeds 105165 and 107815 of `overlapping-restarts`. A model fixed it, and another reviewed the design.

**Cause.** The first guess was that a wiped server needs a quorum. It needs only one member, but also a proof, and in the first seed the remaining ledger
had never certified an epoch. The wiped servers therefore had no ledger, answered no survey, and fewer than 5 founders remained.

**Fix.** Such a member sends the signed genesis and its blocks. The receiver is then in the same state as a wiped server that has kept its genesis. It
refuses a genesis if it knows a later signer set, since long-term keys could otherwise bypass the checkpoint of its invitation.

That fixed neither test, since reading had missed two further causes:

- In the second seed, all members were destroyed, and only members dialed absent servers. A former member with a stalled ledger now does too.
- The clients of the first seed had never had an epoch, and refused the restart's lower threshold. An invitation now bounds the lineages that
  precede it, and the permit of a higher one lowers its threshold. The first version used its checkpoint, which a review showed to be too old
  without an import: the founders of an earlier restart could have lowered a later bound.

| rejected | reason |
|---|---|
| Founders without a ledger | It needs a second implementation of the survey and the start, and the organizer would have to trust one server's state. |
| Sending any old proven state | After 512 blocks without a certificate, its receivers would become founders that cannot verify the base, and could block a restart that works without them. |

That second case remains a [limit](../../docs/threat-model.md). It needs the loss of 40% of the chain keys, and days without a restart.
