# T492: a wiped founder that the ledger had forgotten found no network

**Found by** a model that restored a [loosened test](T492-loosened-tests.md).

**Cause.** A founder's invitation precedes the network, so its identity had no bootstrap list. Members dial a former server for only a retention period. The list of any other
server was that of its invitation, however old.

**Fix.** Once per epoch, a member replaces the list in `identity.key` if half of its servers are no longer active members, or the rendezvous names have changed. The file's format is the same.

**Test.** `wiped_server_that_the_ledger_has_forgotten_joins_by_itself` failed before.

**Cost.** The server rewrites `identity.key`, atomically. If it cannot, it logs that and continues. A backup from before the first start still has no list.
