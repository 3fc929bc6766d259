# W646: the page called every own change of a lifetime "Restored"

**Found.** A model that used the page. It was a regression after 0.4.0.

**Cause.** The page took each outgoing `is_change` for a setting that a restored client had recovered, but the user's own change has that flag too.

**Fix.** The line says "Messages now disappear after", which is true of both.

**Cost.** None.

**Test.** `device.test.js`, "a lifetime is set although the contact has changed it while the dialog showed the same one".
