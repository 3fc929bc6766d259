# S560, L561, S562, S563: faults that remained in the page's fixes

**Found** by a model that tested those fixes in Chromium.

| id | symptom | cause | fix |
|---|---|---|---|
| S560 | With a slow client, one confirmation forwarded two texts. | Two callers awaited one dialog. | A later call of any dialog declines the earlier one. |
| L561 | Continuous scrolling started timers. | Two samples were compared without their position. | A part counts only if it has not moved. |
| S562 | A file was sent after Cancel, without a word. | Nothing checked the dialog after a wait. | No request starts after Cancel, and one that had started is reported. |
| S563 | The forwarding dialog kept a text that had disappeared. | No refresh closed it. | One does. |

The report of a deleted conversation also named messages that had been delivered long before. It now names only the undelivered ones.

**Tests.** `outcomes.test.js`, and for L561 `device.test.js`.

**Cost.** A disappearing text that is read only while it moves stays.
