# T5: no checker saw the resend of a saved message

**Found by** a model that read the checkers. Since 8145c94 a message stays `saved` while an unconfirmed cell is resent.

**Fix.** The lab's checker, which gets the client's resend events, reports a resend between `saved` and `delivered` while the network is healthy
and the sender is online (`resend_of_a_saved_message_needs_a_fault`).

**Not reached.** `SavedIsFinal` in `crates/qpost/tests/promises` sees only the outbox, and so still misses that kind of resend.
