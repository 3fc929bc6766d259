# W37: a long search text made the page report a stopped client

**Found by** a model that tested the page in Chromium.

**How it showed.** After 12,000 Cyrillic characters were pasted into the search box, the page said that the client had stopped, until a
reload.

**Cause.** The HTTP library refuses a URL of 64 KiB without a JSON body. The page took that for another program on the port, and
repeated the hidden query after each reconnection.

**Fix.** The page refuses such a text before any request, in both search boxes. Scripts still get the library's 414 without JSON.

**Test.** "a search text over the limit is refused, and the page stays connected" in `page.test.js`.
