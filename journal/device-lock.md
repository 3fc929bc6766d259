# The lock, the wipe and disappearing messages

A model designed and built this, and another model reviewed the design.

## The problem

A seized, running device showed everything, and the only deletion was that of a whole conversation.

## What a lock does

| option | protects against | price |
|---|---|---|
| Stop the client | Everybody without the passphrase | Servers see the user leave at the checkpoint. Nothing is sent. |
| Keep the rounds with dummies, and drop the store's key | Also a reader of the memory, except for the identity, which the rounds need | No mail moves. An idle time of 5 minutes would end each photo's 30-minute upload. |
| Wrap the text keys under a key that only the passphrase gives | Also a reader of the memory, for old texts | The worker needs the text key for chunks, retries, snapshots and each expiry. It would take a second key hierarchy and a new format of `conversations.key`. |
| **Close the API, and make the process not dumpable** | Whoever has the screen or a shell, and is not the administrator | The keys stay in memory. |

Only the first and the last are built, and the lock screen offers the first. The traffic cannot change, because the lock exists only in
the daemon's router, which neither the rounds nor the worker can import.

Two ways around a simple lock were found on paper. Whoever has a shell can replace `identity.key` with a file whose passphrase they
know, so an unlock requires the storage key that the process has. They could also call `identity/reload` with such a file, and have the
store encrypted under their key, so that route is closed too.

Counting every request as activity would let a polling script, or the page's automatic marking of new mail as read, keep the client
unlocked for ever. Activity is therefore a header that a caller must set.

## When a message disappears

A time from the sending would erase a queued text unsent, or a received one unseen, after an ordinary absence of days. That breaks
the promise that no message is dropped silently. The times therefore start at the delivery and at the showing. The price is that unread mail
stays on a seized device.

Marking as read first counted as a showing, so **Mark all as read** erased messages that had never been on the screen. The page now
reports each message that it shows. A caption that is shown before its file is complete starts no timer, not even at the completion,
because the file would be erased before anybody could open it.

A message first got the shorter of its own time and its conversation's. That erased mail which was written before a change and fetched
after it. It now gets only its own. The price is that a text whose writer has not learned of a change stays.

The first draft counted the changes of a setting. The review found that a peer's `u64::MAX`, or a restore, then defeats the user's next
change. The version is now a time, and a peer's may lead the clock by a day. The review also found that an expiry, treated as a
deletion, would erase a restored client's backup key before its waiting mail is read. That erasure now waits for an empty backlog.

Every message carries its writer's setting, so in a group any writer could have turned the time off for all. Only the owner's is adopted.

A restore reverted the time, so later messages stayed. Payloads and a group's snapshots now carry their sender's setting. Only a restored client adopts one
from there, only if it is shorter, and marks the next message. The review rejected taking a group's setting from members' texts, since any writer could forge it.

## What a wipe removes

Removing the whole directory would destroy a home directory in which somebody has run `client init --dir .`. A wipe removes a list of
names, and a test fails if a crate names a file that the list lacks.

## The behavior in detail

This describes commit e3cc622f.

### Lock

```sh
qpost client lock --dir client                    # the padlock on the page
qpost client unlock --dir client
qpost client lock --dir client --after-idle 5m    # or off; "Protect this device" on the page
qpost client lock --dir client --stop             # also ends the client
```

A lock needs a [passphrase](../docs/device.md#passphrase). It closes the page, the commands and the API until you enter that. Each open page
drops all that it had loaded, within a second if it is visible, and otherwise within a minute or when you return to it. Mail is sent,
received, confirmed and erased as before. The rounds never learn of the lock, so neither do the servers or your contacts.

The idle time restarts at a key, a click or a scroll on the page, and at the start of each command. Polling and arriving mail do not
restart it, and the time for which the device sleeps counts. It is off by default, and is kept across starts and in backups.

### What a locked, running device still reveals

| to whoever | it reveals |
|---|---|
| Sees the page, or runs `qpost` | That the client runs and is locked, and its idle time. No name, text, file, count or state. They can stop or wipe it. |
| Also has a shell under your account | What a [stopped client's files](../docs/device.md#what-a-seized-device-reveals) do: the network, the names of all its clients, and the approximate sizes of the store and of your list of contacts. The client's arguments, such as a proxy's address, and its log. |
| Watches those files for some time | **When mail leaves or arrives**, roughly how much, and whether it concerns the same contact as before, since only mail changes `conversations.key`. Not who that is. |
| Lists its connections | The proxy, or else the servers that it uses. Those narrow down which client it is, and each of them knows its name. |
| Guesses the passphrase | Everything, once a guess is right. The client checks one per second, but a copy of `identity.key` can be attacked at any speed. |
| Finds `QPOST_PASSPHRASE`, or the file of `QPOST_PASSPHRASE_FILE` | Everything. Do not use either on a device that you lock. |
| Is its administrator, or reads its memory, swap or hibernation file | **Everything**, because a client that sends and receives has its keys in memory. On Linux, other programs of your account and core dumps cannot read that memory. On other systems they can. |
| Can leave a program on it, and returns it | Everything from your next unlock on |

A lock does not reach what is outside the client: a terminal's scrollback and history, saved files, the originals of your photos,
backups, the invitation, the clipboard, or freed memory of the browser. Replacing `identity.key`, also with an earlier one, unlocks nothing.

### Disappearing messages

```sh
qpost disappear --dir client "Ben Okafor" 8h      # 10s or more, or off; the stopwatch on the page
```

Later messages and files of that conversation are deleted at both ends. Either of you can change the time. Each change is a message,
and the other's client marks it. A message keeps the time that its writer's client had, so a change affects neither earlier messages
nor those written before it reaches the writer. In a group (`--group`), only the owner sets the time,
and a newcomer learns it from the owner's next text. A member's client can still send texts that stay. Announcements do not disappear.

| copy | its time starts |
|---|---|
| The sender's | When it is delivered |
| The recipient's | When the page has its end on the screen, or `inbox` or the API's inbox lists it. With a file, only a showing or saving after the file is complete counts. **Mark all as read** starts no time. |

**A message therefore stays while it is undelivered or has not been shown**, and so does one whose file never completes. None is lost unseen.

A running client erases a message within a second of its time, also while it is locked or offline. A stopped one does so at the next
command, start or restore, and until then the passphrase opens the message. On a full disk it can stay until there is space.

The time does not reach messages in a backup, saved files, a conversation's [opening cells](../docs/device.md#what-a-seized-device-reveals), a group's cells, or a contact who
keeps a copy. **Each of your two newest backups, with its passphrase, also decrypts the recorded cells of messages that arrive later**,
even after they have disappeared. [`forget-backups`](../docs/device.md#what-a-backup-can-read) ends that. A client that was restored keeps its backup's key until it has read the waiting mail, and until then that key
decrypts the recorded cells of messages that have disappeared since the restore.

## The speed of files and erasure

These are medians of three to five runs through a daemon with a passphrase, and one run of the wipe. They come from an optimized build on a
heavily loaded machine, with the directory in memory, so they omit the disk's flushes. The page's include the browser's automation.

| 10 messages, and 50,000 | command | API | page |
|---|---|---|---|
| Queue a file of 512 KiB | 78, 117 | 64, 93 | 203, 386 |
| Reduce and queue a photo of 12 megapixels | 672, 738 | | |
| Save a file of 512 KiB | 32, 28 | 11, 11 | 88, 49 |
| List the newest 20 messages | 46, 226 | 3, 3 | |
| The same, only unread ones | 42, 262 | 5, 41 | |
| Delete one message | 26, 29 | 3, 16 | 140, 321 |
| Set the time of disappearing | 37, 66 | | |
| Lock | 24, 17 | 4, 5 | 267, 278 |
| Unlock | 268, 236 | 224, 241 | 354, 835 |
| Wipe, until the daemon has ended and the directory is gone | 1,549, 1,642 | | |

A deletion, and each expiry, encrypts the rest of its conversation again: 93 ms with 2,000 sent messages. `inbox` also checks each contact for notices.
