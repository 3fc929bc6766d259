# W645: a very long draft could not be shortened

**Found.** A model, by reading. The page could not replace a stored draft of over about 460 KB by one of 64 KiB, and so could not send that.

**Cause.** The request has the stored text and the new one, and both counted against one limit of 512 KiB.

**Fix.** That limit applies to the new draft, and the route accepts a body with both.

**Cost.** An authenticated request can have 1.5 MiB.

**Test.** `composing.test.js`, "the longest draft that the client stores can be shortened and sent".
