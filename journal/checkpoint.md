# The checkpoint

A model wrote this change, and another model reviewed its design and code on paper.

## Problem

Validators sign state hashes, so the ledger of 0.3.0 kept the rules of both earlier releases. It tested the version in about 80
lines, and grouped its state by release. No quorum formula, lane formula or block type could change without another such test.

## Options

| option | result |
|---|---|
| A third activation flag | Not built. Every later change of a formula would need one more branch. |
| Require an upgrade through 0.3.0 and a snapshot | Not built. It ends the direct upgrade, and a stalled network cannot do it. |
| Each server converts its state at its start | Not built. Servers stop at different heights, and may be locked on an old block. |
| A checkpoint that the old signer set certifies as a handover | The first design. The review found a deadlock: if a handover is pending, its signers have erased their keys. |
| `Upgrade`, `Activate` and the checkpoint as three blocks | Not needed. Both conversions are functions of the state, so the import applies them. |
| One constant block, with the chain continuing as data | Chosen |

Before the checkpoint, a server's other tasks see the state that it would import. Surveys, joins, signing and restarts thus
need no old type, and a stalled network restarts from the imported state.

Old epochs are in client files, backups, registries and signed tokens. Migrating each would invalidate certified hashes, so an old
epoch keeps its bytes, and a current one starts with a marker of 10 bytes.

## Cost and evidence

`qpost-legacy` has 5,361 lines, against an estimate of 4,000. It is a copy from which the compiler's dead code was removed.

All twelve stored networks continue with their mail. In one run on real processes, 10 servers of 0.3.0 with rounds of 4 s were killed
and upgraded. The read, delivered, saved and queued messages and a new one were in the inbox 14 s after the start.

## Limits

- Parameters, orders and chain elements keep their signed bytes, since nobody can sign them again.
- The checkpoint signs the hash of the current state's encoding. A later release that changes it must still replay that hash.
- A locked old block is tested only by the application's verdicts, and no stored network was built to have one.

## The rules in detail

This describes commit e3cc622f.

### The checkpoint

A network whose genesis a release up to 0.3.0 signed starts under that release's rules, which
[`qpost-legacy`](../crates/qpost-legacy/README.md) keeps. Servers stop at different heights, and may be locked on an old block, so
none converts its state alone. They propose and endorse only one block, the *checkpoint*, and sign the hash of the
[imported state](../crates/qpost-server/src/ledger/checkpoint/import.rs) with it. Until then they run no round and serve no client.
Members and t stay, so the organizer signs nothing. A new network has no checkpoint.

| what is unfinished | how it continues |
|---|---|
| A locked block | Old blocks stay valid until the checkpoint. |
| The chain | Its signer set and pending statement stay. Clients, invitations and monitors follow it as before. |
| Open epochs | They keep their encoding, hash and lanes, and their saved submissions are shuffled. They accept no new request, and a new epoch starts within 2 rounds. |
| The latest commit, and a re-encoding | They continue as they are. |
| The dropbox of 0.1.0 | It is cut into rows of 12, in which each cell keeps its index, and is then re-encoded. |
| A shuffle of 0.1.0 without its commit | The next attempt [completes it](../crates/qpost-mpc/src/shuffle/released.rs). |
| A late server | It replays the blocks, or takes a snapshot, whose certified base state may precede the checkpoint. |
| A ledger without a quorum | A survey reports the imported state, and a restart continues from that. An unused order of an earlier release is void. |
