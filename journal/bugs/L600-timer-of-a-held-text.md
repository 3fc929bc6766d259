# L600: a timer erased a held text

**Found** by two models that tested on real processes. In a group with a lifetime, a text was `delivered`, and then held because the members had rejected it.
Its timer erased the only copy, also after its release.

**Cause.** The timer started at the first delivery, and nothing stopped it.

**Fix.** It stops whenever a group's text becomes unsent again, which includes a restart that loses its row. The next delivery starts it anew.

**Test.** `timer_of_a_delivered_text_stops_once_that_is_held`.

**Cost.** None.

**Open (L607).** A lifetime that ends before the writer has read its exclusion still erases the rejected text, and nobody is told. Timers start at the delivery and run
while a client is stopped, so keeping the text would keep every delivered one of an absent writer too. Not tried: the writer still knows the erased text's row, and could
give the notice of loss. `rejected_text_is_held_although_its_lifetime_ends_before_its_writer_reads_its_removal` is expected to fail.
