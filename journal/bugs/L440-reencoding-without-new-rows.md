# L440: a re-encoding could delete the only code that had a row

**Found by** a model that read the code. On processes it saw the polls switch early, but repair won the race against the deletion.

**How it showed.** In the new test, the rows of the new code are dropped for four rounds and repair is late. The old code was deleted, and no server could ever
repair five rows.

**Cause.** A report covered only the rows from before the re-encoding, and a commit proved only that a quorum had the previous rows in the polled code.

**Fix.** A commit's rows count as received only once the polled and the target code have them, so every later row has a commit quorum in the new code. A report
covers all settled rows, which matters for a server that has lost its disk. No rule of the ledger changed.

**Test.** `mail_survives_a_reencoding_in_which_the_new_code_misses_rows_and_repair_is_late` failed before.

**Cost.** During a re-encoding, mailbox replies, polls and the next commit wait for the rows in both codes. The bytes are the same. If the new code's rows cannot be
written, rounds now wait instead of committing.
