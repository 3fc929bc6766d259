# S644: the page silently set no lifetime

**Found.** A model that used the page. If the contact changed the lifetime while the dialog showed the earlier one, confirming that did
nothing. Later messages then stayed for longer than the user had chosen.

**Cause.** The page compared the choice with the value from before the dialog.

**Fix.** It reads the current value after the dialog.

**Cost.** One request.

**Test.** `device.test.js`, "a lifetime is set although the contact has changed it while the dialog showed the same one".
