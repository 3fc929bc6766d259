# Wrong answers of the operators' tools

Models found these by using the commands.

| problem | chosen | rejected |
|---|---|---|
| Root's commands left files that the directory's owner could not open. | `main` finds `--dir` of any command, and becomes the owner of its key. | A refusal breaks root's working status scripts. `chown` would have to cover each place that creates a file. The directory's owner alone is wrong for a root container on a user's directory. |
| SIGHUP killed a process without a handover. | It is a graceful stop if the output is a terminal, and is ignored otherwise. | Always stopping overrides `nohup`. Never stopping leaves a client unlocked after its user has closed the window. |
| An import ignored a changed mailbox count. | It refuses the row. | Applying it needs a new invitation, which would silently cost the editor their device. |
| `network status` had no exit code for an outage. | `--check`, and `is_delivering` | As the default, it would fail the first step of the restart guide, and existing scripts that read the verdict. |
| The monitor reported an outage when 40% of the servers refused new connections, although rounds committed. | The verdict follows the commits. The alert becomes a warning once a round that began after the first such query has committed. | One query cannot tell these servers from ones that failed a second ago. Waiting for the next commit would delay the output by two rounds, during an incident. |
| `server status` kept "reachable: yes". | That needs a probe within five rounds. | Counting every round without a probe says "no" when the other servers are down. |

## The organizer's commands in detail

This describes commit e3cc622f.

### Invite clients

```sh
qpost network invite-client --dir organizer --name ana --output ana.txt
```

For many, save a spreadsheet that has a column titled `name` as CSV:

```sh
qpost network invite-clients --dir organizer --csv reporters.csv --output invitations.csv
```

The output has the invited rows, with a new column `invitation`. Send each reporter their own row. Importing the sheet again
invites only its new names, and never a revoked one. If a row is invalid, the error names its line, and nobody is invited.
The same holds if the output cannot be written. After an interruption, the next import repeats the invitations, and renews those with under half of their lifetime left. A cell
that a spreadsheet would evaluate gets a leading `'`. `--column` selects another title, and `--encoding windows-1252` reads a file
that is neither UTF-8 nor UTF-16.

`--mailboxes M`, or a column `mailboxes`, gives a client that receives much mail up to 255 mailboxes. Each adds one client's
reading rate and traffic, and the count is public. An import refuses a row with another count.
To raise it later, the user sends you a public request, which the page also shows:

```sh
qpost client request-mailboxes --dir client > request.txt
qpost network add-mailboxes --dir organizer --mailboxes 4 request.txt --output order.txt
```

Once you have submitted the order, the client uses the new total by itself, also if it is restored from an earlier backup. The count never falls.

A name starts with a letter or digit, has at most 128 bytes and no invisible character, and must not look like an earlier one.
Every server and client sees all names, so use pseudonyms where membership itself is sensitive.

The reporter generates keys on their own device, and starts the client:

```sh
qpost client init --dir client ana.txt
qpost client run --dir client
```

In another terminal, they read, and send to anyone who has joined:

```sh
qpost send --dir client ben "I have arrived." --wait delivered --timeout 600
qpost inbox --dir client --wait-count 1 --timeout 600
```

An unused invitation expires after 30 days, or `--valid-days`. To replace one that is lost or expired:

```sh
qpost network reissue --dir organizer --client ana --output ana-reissued.txt
```

The earlier invitation stays valid until you submit your next order of `network revoke`, which then needs no target.
Whoever has joined with it by then stays admitted, so if it may have been stolen, revoke the client instead.

### Revoke

Sign the order offline. `--client`, `--client-id`, `--server` and `--operator` can be combined and repeated:

```sh
qpost network revoke --dir organizer --client ana --output order.txt
qpost network revoke --dir organizer --server 10 --operator "City College" --output order.txt
```

The order also holds every earlier revocation that is still `revoking`, and the command prints them all.

Carry the file to an online machine, and submit it:

```sh
qpost network submit order.txt
```

The command succeeds once t + 1 servers report that the order is in effect. It retries for 200 s while they postpone it. If
no address that the order lists has a server any more, add `--members members.txt`. An order can be submitted for 30 days, and submitting it again is harmless.
Revoking over a fifth of the servers takes several rounds, and a removal waits while too few would remain. The servers keep the order even
if the command fails, and apply it once they can. Submit it again to confirm that. If a server's revocation stays postponed,
[restart](../docs/restart.md) the network, which omits that server.

Such a revocation is permanent. A revoked client's name can be invited again, with new keys and a new mailbox.

### A stolen revocation key

Submit this order. It ends every revocation key and monitoring credential that was signed earlier by the offline machine's clock,
also in another copy of the directory:

```sh
qpost network revoke --dir organizer --online-keys --output order.txt
```

Each client that only those keys have revoked becomes **suspended**, because the servers cannot tell your orders from the thief's. It
stays blocked, and its contacts see it as revoked. Its own status says that it is suspended, and its mail stays queued. If a key has revoked only
some mailboxes of a client, your decision applies to all of them.

With a new credential, `network status` names the suspended clients. Import its members file, and decide for each. Revoke a seized
device with `network revoke --client-id`, and submit this order for a client that the thief has revoked:

```sh
qpost network reinstate --dir organizer --client ben --output order.txt
```

The client continues with its keys and conversations, and its contacts send the mail that they have held.

`network revoke --keep-online-revocations` makes all imported revocations permanent that you have not reinstated. Add it to
`--online-keys` when you replace a key that was not stolen. Your next order also revokes each such client whose name you have invited again.

### A lost key or an old backup

Nothing replaces a lost key or passphrase. The network keeps running, and operators can still replace their servers, but new
members need a new network. If the key and its passphrase are stolen, found a new network at once, and tell everyone to leave the
old one.

After restoring a backup, run `import-members` before anything else. The directory then learns of everyone who has joined since,
of the revoked names, and of the current parameters. It cannot learn of unused invitations, and may assign their ids again. The first to join then gets
the id, and the next import names the other, whom you invite again. A revocation has the id and the name, so it never removes
someone else. Revoking an operator also covers the slots of its grant that the backup lacks.

### Change parameters

```sh
qpost network set-parameters --dir organizer --retention-rounds 20160 --output order.txt
```

Submit the order in the same way. It holds all earlier changes too, and the command prints every value. There are two
exceptions for a `--min-threshold` that no import has confirmed. After a fall, the command asks you to import or to repeat the
option. A rise of the threshold or the capacity for which the imported servers are too few is left out. A higher threshold lowers the
limit of the capacity, and is refused if the capacity would exceed that.

| option | default | meaning |
|---|---|---|
| `--min-threshold` | 20% of the founders | The lower bound of the privacy threshold. A client enforces the bound in its invitation until it has connected, and then the threshold of its last epoch. |
| `--epoch-rounds` | 60 | The longest lifetime of the servers' encryption keys. |
| `--retention-rounds` | 30 days | The longest time for which the dropbox keeps a message. |
| `--storage-budget-bytes` | 7 days with every client online, and at least 3 GiB | The dropbox size per server at which retention is shortened. |
| `--client-capacity` | as founded | The number of mailboxes. It can only rise, to at most 13,107 with 10 servers and 65,536 in any network, and takes effect within three rounds. The budget rises to its new default too, unless the order sets one. |

### Storage

Every online client adds one cell per round, whether or not it sends mail. Once the dropbox reaches its budget, the oldest
messages expire early, but never before 7 days; below that, submissions are refused. So the default budget keeps mail for 30 days
while a quarter of the clients are online.

The dropbox code follows a growing network by itself. One that shrinks keeps its code, and corrects fewer wrong replies, until an order
with `--min-threshold`, which may name the present threshold. It then changes to a code that takes more space only if
that fits the budget, or if too few servers remain to read the old one. In the latter case the dropbox can take several times its
budget, and nothing expires sooner. Once you lower the threshold, new mail counts at its larger size, which can shorten retention.

Submissions are also refused while the [open epochs](../docs/protocol/ledger.md#closing) fill their part of the ledger. That takes weeks with
over 5,000 clients, and a larger budget does not help. Revoking the servers that are gone closes the epochs that wait for them.
