# L1060: disappearing mail was erased unseen

**Found** by a model that compared the page with the browser's specifications, and reproduced the first case.

**Cause.** The page started a file's timer when it had asked for a download, whose outcome no page can learn. It started a text's timer unless
`document.hidden`, which a browser need not set for a covered window. An unattended window that has the focus had the same effect.

**Fix.** A file's timer needs the user's confirmation that it is saved. A part of a text or a photo counts only if it has rested on the screen of a window with
the focus, and an input precedes that by at most 2 s, or follows while it is still there. Without the focus, nothing is marked as read either.

| option | why not |
|---|---|
| `showSaveFilePicker`, which reports completion | Only Chromium has it. |
| The focus, and any input within the last minute | A text that arrives just after its reader has left would be erased. |
| `IntersectionObserver` with `trackVisibility` | It does not see other windows. |

**Tests.** "a message starts its timer neither in a window without the focus, nor before the user's next input", and "the timer of a photo or a file starts only
once it is shown, or its saving is confirmed". Both fail on release 0.5.0. A headless browser always has the focus, so the first replaces `document.hasFocus`.

**Cost.** A user who reads without any input keeps the text until the next one. A window that has the focus and gets input under another one still counts as seen.
