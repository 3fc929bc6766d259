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

## What a wipe removes

Removing the whole directory would destroy a home directory in which somebody has run `client init --dir .`. A wipe removes a list of
names, and a test fails if a crate names a file that the list lacks.
