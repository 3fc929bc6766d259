# W470: the page misreported a wipe, a stop and a lock, and dropped files and keys

**Found** by models that used the page of 0.4.0 in Chromium.

| symptom | cause | fix |
|---|---|---|
| A wipe was not confirmed, and a stop showed the lock screen. | An exiting client answers like a locked one. | The tabs share the request and its result on a `BroadcastChannel`. A reload removes the notice of a wipe. |
| With a suspended client, a lock left other tabs readable, and lost typed text silently. | A tab learned of it only from the client. | Every tab hides and saves at once. An unsaved text is reported after the unlock. |
| Of three dropped files, one was attached. One on the search field opened in the browser. | Only the first was read, and every input was exempt. | Several are refused, and only file inputs are exempt. |
| A key after Ctrl+Enter was dropped. | The editor was read-only during the send. | The input becomes the next draft. |
| A merge repeated a paragraph, and its notice outlasted the draft. | It compared paragraphs by index. | It keeps no more copies than either tab has. |
| A 60 MB file took 9 s to be refused. | All of it was uploaded. | Its first 64 KiB decide whether it is a photo. |
| A former group or a deleted invitation stayed in the list. | Every group was listed. | A former one needs a conversation, and deleting an invitation declines it. |
| A draft without a text lost its further recipients at a reload. | The store kept recipients only with a text. | It keeps them until the draft is sent or its conversation is deleted. |
| A tab of another browser stayed readable while the client was suspended. | Only the client can report a lock to it, the idle lock included. | A tab hides the mail after 30 s without an answer. Browsers share no other channel, so it cannot be immediate. |
| A new client showed no time to stay online before its first round. | The length of a round was stored at the first submission. | The status takes it from the accepted epoch. |
| After a wipe, the page advised a new link, and a slow browser showed no result. | The result needed a reload within the client's last 1.5 s. | The lock screen shows it without a reload, and without that advice. |
| On the status page, a killed server lost its red row. | Outside the epoch it looked like a joining one. | It stays red if it has ever answered. |

Smaller ones are fixed in place: the offered recipients, the search of groups, blank results, the count during a change of key, the
hints of commands, the focus after an unlock, and dialogs after Back or on a small screen.

Delaying the lock until the drafts are saved was rejected, because closing the tab meanwhile would leave the client unlocked.

**Tests.** `device.test.js`, `files.test.js`, `composing.test.js`, `groups.test.js`, `outcomes.test.js` and `status-page.test.js`, and
`new_client_knows_the_length_of_a_round_from_its_first_epoch_on`.

**Cost.** The dialogs of a page close if its client is silent for 30 s.
