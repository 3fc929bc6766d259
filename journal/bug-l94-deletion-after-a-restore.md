# L94: a deletion after a restore makes waiting mail undecryptable (open)

**Found by** a model that read the code, and confirmed by another with a unit test.

**How it shows.** A restored client deletes a conversation before it has fetched that contact's waiting mail. It counts those cells as undecryptable,
and requests a session. The mail is lost if its sender never returns.

**Cause.** A restored client has its backup's ratchets only as snapshots. A deletion erases all snapshots, because they can decrypt deleted texts.

**No fix was tried,** for lack of time to test one. A deletion could keep the backup's newest ratchet, if each decryption erased its key from that.

**Test.** `restored_recipient_reads_waiting_mail_after_it_deletes_the_conversation` is expected to fail.
