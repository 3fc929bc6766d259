# L44: an outage discarded the fetched part of a long message

**Found by** two models that tested the fixes after 0.2.0, on processes. A recipient had fetched some cells of a message when all servers
stopped for over two retention periods. It fetched the others afterwards, and showed neither the message nor a missed cell.

**Cause.** The timeout of fragments counts rounds, while rows now age only with commits.

**Fix.** No fragment is discarded while any row is pending. A later, complete message is still shown at its own timeout.

**Tests.** `fragments_outlast_an_outage_while_rows_are_pending` and `kept_fragments_do_not_hold_a_successor_beyond_its_timeout`.

**Cost.** A client that always has a backlog keeps the fragments of abandoned messages.

**Open.** If the other cells are only saved when the outage begins, no row is pending at the first reply after it, and the fragments are
discarded. The message then arrives only through a resend, or not at all if its sender left before `delivered` and never returns.
`fragments_outlast_an_outage_while_the_other_cells_are_only_saved` is expected to fail.
