# T494: the documents contradicted each other, and omitted true limits

**Found** by a model that listed the promises of release 0.4.0.

**Cause.** Commit ea624141 shortened the manual, and removed qualifications with the detail. Other statements had followed a change in only one document.

**Fix.** Another model compared the manual with its state before that commit, and with the code where two statements differed. No promise was weakened to match a bug.

| contradiction | resolution |
|---|---|
| A run that resumed reading after 10 rounds "passes the checker". | The promise stays, and the run is stated to have missed it. The checker times only losses of over 20% without other faults, which `lab.md` now says. |
| When a new member can miss texts | The fix of W305 has removed the limit. |
| The client tells of all missed mail. | Except that of blocked senders |
| 11 acknowledgements, or up to 14 | 11 to 14, by the size of the shares |
| When a message is unconfirmed | The word on the page is the API's `is_receipt_overdue`, and not its `is_unconfirmed`. |
| A deleted message is resent until its receipt, or twice. | Until the receipt, or twice without an answer |
| A deleted unsaved message is not sent, or can arrive. | The fix of deletions has rewritten it: an attempt that has left can arrive. |
| "Safe to go offline" with held messages | The page then says "Nothing more can be sent". |
| Senders resend missed mail. | Not a text to a group, nor a deleted message after its last copy |
| Backups need no write access. | Such a backup has no key for later mail, and says so. |
| Parameter orders outlast a restart, or are superseded. | It supersedes those that its signer knew, and takes the larger values of others. |
| Only a restart helps after the loss of a third. | That holds for a third of the members. A decline over days needs only an order. |
| Half of the disks, or 40% of the keys | Both limits hold, and the threat model states them together. |
| A full disk leaves the traffic unchanged. | Only while the reserved space suffices |

Restored to `promises.md`: the tolerances below 25 and 50 servers, expiry while online, the missing count after a sender's restore, deleted messages, and the terms
of the deadline. To the threat model: what a file's recipient and a restored client's contacts see, the bounds on kept link keys and signers' keys, false revocations,
the odds of a missing receipt, the margins of an outage, and altered whole rows. To the guides: hard links, a second running copy, the withdrawal of backups, guessing at a locked
device, and a reload of the setup page.

**Test.** None. The figures are those from before ea624141, and were not measured again. The organizer's and the volunteer's guides lost mostly detail that `--help`
and the commands' errors give, and were left as they are.
