# L41: a tombstone took the result of another mailbox's cell

**Found by** a model that read the code, and confirmed by another with a unit test.

**Cause.** A result names a fragment and a round. With several mailboxes, a fragment can be queued again between two cells of one round, for
example as a tombstone. The delivery of the first cell then counted for the second, which was not resent after its failure. Its
successors stayed hidden until a timeout.

**Fix.** A peer gets no further cell in a round while a fragment that has left in that round is queued again.

**Test.** `tombstone_does_not_take_the_result_of_the_cancelled_cell_of_its_round`.

**Cost.** Such a fragment waits one round.
