# S733: an announcer's text missed a lifetime

**Found** by a model that checked its record of requests against the promises, on real processes.

**How it showed.** A text that an announcer read during its own announcement missed a lifetime.

**Cause.** Settings were dated only in a round that could carry other mail.

**Fix.** Each round dates them.

**Test.** `text_that_an_announcer_reads_during_its_announcement_gets_the_missed_lifetime` fails without that call.

**Cost.** None.
