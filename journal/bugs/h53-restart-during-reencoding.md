# H53: a restart during a re-encoding miscounted the holders of a row

**Found by** a model that read the code. It was not shown on real processes.

**Cause.** A server reported only the rows that it lacked in every code, and `sign` required k + t holders for the larger k. Repair needs them in one
code. So a row that nobody could repair was kept, and blocked its window, while one that the smaller code could restore was discarded.

**Fix.** During a re-encoding a server also reports each code, and a row is discarded only if every code has too few holders.

**Test.** `row_needs_enough_holders_in_one_code_of_a_reencoding`.

**Cost.** Up to 1,024 more ranges per code in a report.
