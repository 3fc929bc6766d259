# S464: a file could go to a recipient that its dialog did not show

**Found** by a model that read the code of the page of 0.4.0.

**How it showed.** A file could go to a recipient that another tab had added.

**Cause.** The dialog showed one draft, and sent the current one.

**Fix.** It sends the draft that it shows, and the client checks that.

**Test.** `composing.test.js`: "a file goes to no recipient…"

**Cost.** None.
