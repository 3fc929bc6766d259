# L561: scrolling started timers

**Found** by a model that tested the page's fixes in Chromium.

**How it showed.** Continuous scrolling started timers.

**Cause.** Two samples were compared without their position.

**Fix.** A part counts only if it has not moved.

**Test.** `device.test.js`.

**Cost.** A disappearing text that is read only while it moves stays.
