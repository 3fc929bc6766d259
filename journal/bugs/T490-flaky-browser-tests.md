# T490: two browser tests failed now and then

**Found** by a model that ran the tests of 0.4.0.

**`files.test.js`.** The attachment dialog wrote its time to stay online once. A client knows the length of a round only from its
first submission on, so a photo that was chosen earlier never got a duration, and the test timed out. Each refresh now writes the
estimate. The test hides `round_millis` until the preview is there, so it fails every time on 0.4.0.

**`composing.test.js`.** Its failure was not reproduced: it passed 6 plain runs on a loaded machine, 2 with random delays of up to
250 ms around each request, and 2 with a slowed driver. Reading it showed four races in the test, which are removed.

| race | change |
|---|---|
| The set-up awaited only the last text's delivery. A block then held an earlier one, and Unblock opened a dialog. | It awaits all. |
| Two tests clicked Send without awaiting their interception of that request. | `delayRequest` awaits it. |
| A mock returned the old draft after a save, so a refresh could undo the typed text before the assertion. | The mock stores it, and the test awaits a refresh. |
| A change of state could add a line above a scroll position that the test compares. | It awaits the delivery. |

**Cost.** None.
