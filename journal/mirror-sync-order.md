# The client's store after a failed fsync or a garbled disk page

**Found by** a model that compared the code with Linux's behavior. The three tests of `qpost-store` failed before the changes.

## Both copies were written before either was synced

A stored page has 4,136 bytes, so each write touches a disk page of a committed neighbor. A power loss that garbles the unsynced disk pages
thus damaged the same page, or the header, in both copies.

| option | syncs per commit | result |
|---|---|---|
| As it was | 4 | The store did not open. |
| The primary, then the mirror | 4 | Not built. `redb` writes its header together with the pages, so a garbled primary would look newer than its mirror, and need a manual repair. |
| Pages in both, then headers in both | 6 | Not built. |
| The primary's pages, the whole mirror, the primary's header | 5 | Chosen. The headers are equal whenever the primary's pages can be garbled. |

The key file's mirror now gets a write only at a sync, so the erasure of a ratchet key is synced too. That adds 2 syncs to a commit that changes a ratchet.

## A failed fsync was trusted

Linux then returns the unwritten pages, and no later sync writes them. A repeated reencryption or erasure saw the new content and stopped, and the old
key stayed on the disk. The journal's pages are now written again unconditionally, as is the key file at each opening: 8 KiB per 32 contacts.
