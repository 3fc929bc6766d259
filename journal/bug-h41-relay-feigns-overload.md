# H41: one relay could feign an overload

**Found by** a model that read the fix of H15. It was not shown on processes, because it needs a deviating server.

**Cause.** Every authentic copy of a record that had arrived counted as redundant. A relay that had kept one record of each of a third of the peers
could replay them, and so keep a server's timeouts 4 to 16 times as long.

**Fix.** A redundant copy counts only if a pull has requested it, and only one per pull.

**Test.** `replayed_record_counts_as_no_redundant_copy`. It tests the new function, so it was not seen failing.

**Limit.** A relay can still delay the copies that real pulls have requested, and release them together, once for each such set of pulls.
