# Membership under churn

## The threshold ratchet

t never falls by itself, and was 20% of the members. A vanished server stays a member for 5 commits, so under churn the
count includes dead servers. With one replacement per round, 14 servers count as up to 19, and 19 as 24. Each peak raised
t for good, and the dead servers also inflated the two-thirds quorum.

| option | result |
|---|---|
| Derive t from the active members | Rejected on paper: inactive members may return at any time, and 20% of all members would then exceed t. |
| Remove members after 1 missed commit | Rejected on paper: every reboot would cost a join and shrink the consensus group. |
| **A join replaces an inactive member** | The count does not rise while any member is inactive. In 30 replacements at 10, 14, 19 and 24 servers, t stayed. |

A server that dies and is replaced between the same two commits is not yet known to be inactive. That can raise t by 1
at sizes just below a multiple of 5.

## Growth

Resharing needs t surplus dealers, and only earlier members hold the shares. If 10 servers grow to 40 between two
commits, the mailboxes need 11 of their 10 holders, forever. Joins may now raise t by 10%, and at least 1, per commit.

The test that triples a network stalled anyway: `step Input needs 13 servers, but only 11 can still take part`. The
shuffle derived the degree of clients' sharings from the current t, while the manifest used the epoch's. After a restart
that lowered t, the same mistake rejected saved submissions as malformed. No earlier test had changed t.

## Finding the network

A server that was away while all others were replaced knows no live address. Members therefore dial disconnected members
and departed servers, at most one dial per member and about two per absent server per round. The address is forgotten
after one retention period, since it may by then belong to somebody else. Clients cannot be dialed. They need one server
of their last epoch or invitation, or a new bootstrap address.

Asking bootstrap servers one by one made a join take 30 s whenever the first accepted the connection and stayed silent.
The next is now asked after 250 ms, with the delay doubling to 2 s.

## Leaving

A notice of departure only marks the member as inactive. Removing it would shrink the membership to almost nothing when
all servers are stopped together, and would make every reboot a join. The handover matters more than the notice: with
it, 4 of 10 servers can leave right after they acknowledged a message, and the message is still delivered.

## Signatures of former servers

An epoch was accepted on t + 1 signatures of any servers ever admitted. An adversary with 20% of each generation collects
that many in two generations, and can then name itself as all key holders. Worse, any new parameters reset the required
threshold to `min_threshold`: in a network that had grown from 10 to 500 servers, 3 keys sufficed. The second flaw is
fixed by `threshold_serial`, which only an explicit order sets.

| option for the first flaw | result |
|---|---|
| A chain of epochs, each signed by holders of an earlier one | The strongest. Not built: servers must keep the links, and clients download about 85 KB for each. |
| Require signers from the verifier's last epoch | Locks out a client that was away during a turnover. |
| Exclude all servers that had departed at the verifier's last epoch | Locks it out if those have since returned and replaced the rest. |
| **Exclude revoked servers always, and departed ones for two epoch lifetimes** | No lockout. A verifier that is up to date relies only on the current members and later ones. |

A verifier that is further behind still counts every server that it does not know to be revoked. The organizer shrinks
that set by revoking departed servers. A new client or a wiped server knows of no revocation.

The [chain of signer sets](signer-chain.md) has since replaced these rules.

## The rules in detail

This describes commit e3cc622f.

### Blocks

A [block](../crates/qpost-server/src/ledger/block.rs) has a round, at most one commit, and at most 128 transactions. Validators
sign the hashes of the block and of the resulting state. They vote for it only if its round is within 1 of their clock, and a
commit quorum has announced its commit.

A commit marks submissions as delivered or rejected, adds rows and expires old ones, closes epochs, and updates the
[dropbox code](../docs/protocol/dropbox.md#changes-of-k). The members that took part in the latest commit or have joined since, and are not
excluded, are *active*.

Transactions carry joins, departures, keys, certificates, accusations and the organizer's orders. One that breaks its
[rules](../crates/qpost-server/src/ledger/transactions.rs) makes the block invalid. A revocation must leave 3t + 1 active members, and
waits for the next commit, repair or handover if too few holders of the mailboxes, holders of the rows or signers would remain.
New parameters must leave a [healthy quorum](../docs/protocol/quorums.md#quorums). They can
raise the client capacity to 13,107 with 10 servers, and to 65,536 with many. They can also move the start of round 0 back, which
ends the wait for a round that wrong clocks have recorded. Servers then restart their tasks, and clients get it with the next epoch.

### Stalls

Only a commit marks a member as inactive. So 4 rounds after the latest committed one, and then every 20, a block starts a *probe*,
which each member answers with a report ([stalls.rs](../crates/qpost-server/src/ledger/stalls.rs)). Once 2 rounds have passed
and over two thirds have answered, the others are *unresponsive*, until they answer or a round commits.

An operator can replace an unresponsive server at once. Provided that the others can reshare the mailboxes, a joining server
replaces one, and an order that lowers t removes all if rounds would not resume otherwise.
