# L450: the page erased disappearing mail that it had not shown

**Found** by a model that used the page of 0.4.0 in Chromium: an unopened photo, and texts that were scrolled past.

**Cause.** A message counted as shown if its last line was in view at any scroll event. For a file, that was the row with its name.

**Fix.** `timers.js` samples the view every 400 ms. A part of a text counts if two consecutive samples have it, and the timer starts
once such parts cover the text. A file's timer starts when its decoded photo is in two samples, or its download has begun. Fetching
its bytes starts nothing.

**Tests.** "only a message that was wholly on the screen starts its timer…" in `device.test.js`, whose earlier form expected the end
of a long text to suffice, and "the timer of a photo or a file starts only once it is shown or saved" in `files.test.js`.

**Cost.** A text that is only skimmed stays, although it no longer counts as unread. The page cannot tell whether the user has
cancelled the browser's question where to save a file.
