# S770: in a stall, one absent or Byzantine member keeps a client's link keys

**Found by** a model that read the rule of [S438](S438-epoch-keys-never-erased.md). It is not fixed.

**Cause.** One honest member's graded share can deliver a saved submission from 50 servers on, and 11 - t from 25. Members forward those shares only after a commit has omitted it. Until
3 commits have followed its epoch, a key holder keeps the client's link key for each member that is absent or claims a submission. While rounds commit, that takes 7 members.

**Built, and undone.** Members that had sent no batch for 3 rounds counted only toward those 7. A reviewing model showed the loss that follows: 11 members acknowledge, 5 withhold their shares or lose their
disks, and 6 are down for 3 rounds of a stall. The key is then erased, and a saved message is lost that 0.4.0 delivers. That is worse than this bug.

**Not built.** Members could forward whole graded shares in every eighth round of a stall, so that false claims fail. That multiplies the batches by 2 to 7 when the backlog is largest, and does not help with absent members.

**No rule of erasure fixes it for an offline client.** Let a stall outlast an epoch, with 50 servers or more, and let one honest member m of a client's committee be down. The client goes offline after its last upload.

1. In one run, m and 10 Byzantine members have acknowledged a submission of that client, whose gateway is one of the 10, and of which nothing reached the other members. It is saved, and must arrive if m returns within a retention period. The 10 list nothing.
2. In another, that upload has reached nobody.
3. The running honest servers get the same messages in both, since m has forwarded nothing. They need an input quorum of link keys in the first, so they keep as many in the second.

From 25 servers on, the same holds for 11 - t absent members. Another model has checked that, and added the premises on the client and the gateway. An online client could tell the holders that it has no saved submission left,
which was not built. A key per submission would also let them keep less: they could erase those of the delivered ones. Every pad and MAC now derives from the link key itself, and saved
submissions of 0.4.0 must still open, so that takes a second derivation and a mark in each epoch. It was not built.

**Test.** `stall_keeps_no_link_key_for_one_absent_member` is expected to fail.
