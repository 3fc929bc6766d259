# L600: a timer erased a held text

**Found** by two models that tested on real processes. In a group with a lifetime, a text was `delivered`, and then held because the members had rejected it.
Its timer erased the only copy, also after its release.

**Cause.** The timer started at the first delivery, and nothing stopped it.

**Fix.** It stops whenever a group's text becomes unsent again, which includes a restart that loses its row. The next delivery starts it anew.

**Test.** `timer_of_a_delivered_text_stops_once_that_is_held`.

**Cost.** None.

[L607](L607-rejected-text-disappears.md) has the case in which the lifetime ends first.
