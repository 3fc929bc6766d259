# W705: a published announcement was held, and the status omitted an unsent text

**Found** by a model that tested on processes. An announcer went offline at `saved`, and was dismissed. After its return, the announcement was `saved` and held, although everybody had read it. The status
then counted one unsent message too few for good, and said that nothing more could be sent.

**Cause.** A cell that is repeated, or stranded, is queued while its text stays `saved`. An exclusion held every queued text without the search for its cell, and a hold reported no transition for a queued text.

**Fix.** The search also covers a repeated text, whose repetition waits meanwhile and ends once the cell is found. Otherwise the hold reports it as unsent.

**Tests.** `announcement_that_was_published_before_the_dismissal_of_its_absent_announcer_is_delivered`, `repeated_text_that_is_held_is_reported_as_unsent`.

**Cost.** Such a text is held a few rounds later. If the repetition itself is committed after the dismissal, the announcement is still held, and its release is shown once.
