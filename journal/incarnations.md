# Incarnations

Written by a model. Another model reviewed the design and the code.

## Problem

A server's signing key outlived its consensus log. If enough servers lost their disks while the others were unreachable, they could decide a height
again (L19). If a peer reported a wiped server's vote, that server abstained at the height for good, although the quorum might need it. The ledger
also counted wiped servers as holders of earlier epochs' keys (H153).

## Options

Only the last one was built.

| option | assessment |
|---|---|
| A wiped server does not vote until a block has recorded it | 5 members stall with 1 wiped and 1 destroyed, and the 4 others are too few for a restart. |
| Replicate each vote to a quorum before sending it | A round trip and an fsync on every server for each vote. |
| Provisional votes, with the incarnation's value in each vote | 8 more bytes per signature, and new formats for logs, blocks and snapshots. The value is public, so it binds no Byzantine signer. |
| **Provisional votes, signed under another domain** | The signer and the verifier have the same state, so one signed bit says as much. Every stored vote stays valid. A provisional or forged signature costs a second verification. |

## Decisions

**Malachite sees provisional votes as nil.** It knows only one threshold. Withholding those votes would leave it without two thirds of any kind, and
so without a timeout. A real polka reaches it as a certificate. It counts its own provisional vote, which matters only with 4 members, and
then yields another provisional vote.

**Nil quorums need the recorded majority too.** The pool fetches nothing for a ballot that has a quorum. Provisional nil votes would otherwise hide the
polka of their predecessors, on which other servers are locked.

**The incarnation is stored twice.** `wal-length` is overwritten in place, so a power loss can tear it on all servers at once. The separate file alone
could be lost without the log, which would then look like one of 0.3.0.

**A damaged log and a detected old copy end the incarnation.** That replaces the permanent abstention at their heights. The abstention for two heights
after each start stays, for old copies that no peer detects.

**Joins and restarts carry the incarnation.** Otherwise returning servers could make half of the members provisional.

**Chain keys do not survive.** A certificate needs q > (n + t) / 2 erasable keys, or t corrupt signers and the n - q that missed a handover could sign
another. A key that derives from the identity survives a wipe, but cannot be erased. With 2 of 5 or 4 of 10 wiped, the ledger therefore continues, but
mail waits for a restart. If they lose only `consensus/`, mail continues.

## Tests

Fifteen parts were disabled one at a time, and each time a test failed.

| disabled | a test that fails |
|---|---|
| The recorded majority | `wiped_signers_of_a_decision_do_not_decide_its_height_again` |
| The same, for certificates | `certificate_needs_the_recorded_votes_of_a_majority` |
| The same, for polkas | `polka_needs_the_recorded_prevotes_of_a_majority` |
| The same, for nil quorums | `provisional_nil_votes_do_not_hide_the_polka_of_their_predecessors` |
| Provisional votes | `ledger_continues_with_two_thirds_running_and_a_recorded_majority` |
| Their timeout | `wiped_server_casts_no_provisional_vote_while_the_others_decide` |
| The detection of an old copy | `server_abstains_at_the_height_whose_votes_its_disk_lacks` |
| The detection of damage, or the second copy | `incarnation_ends_exactly_if_votes_of_the_undecided_height_may_be_lost` |
| The predecessor | `change_needs_the_recorded_predecessor_and_a_bounded_list_of_keys` |
| The rate limit | `changes_of_one_member_are_rate_limited` |
| The list of keys | `open_epoch_does_not_limit_the_threshold_once_too_many_of_its_key_holders_are_wiped` |
| The founders' incarnations | `ledger_waits_for_a_restart_once_half_of_the_members_are_wiped` |
| The announcement, or the rule for polls | `server_without_its_log_and_endorsements_endorses_no_poll_of_the_round_that_records_it` |

## Cost

The ledger now waits whenever at most half of the members run with a recorded incarnation. With 4 members, 1 wiped and 1 down suffice for that.

## The rules in detail

This describes commit e3cc622f.

### Incarnations

A server that has lost its consensus log draws a new [incarnation](../crates/qpost-consensus/README.md#incarnations). Its votes are
provisional until the ledger records that, and each quorum needs the recorded votes of over half of the members
([incarnations.rs](../crates/qpost-server/src/ledger/incarnations.rs)).

| subject | rule |
|---|---|
| Recording | A key announcement or a join names the incarnation and its recorded predecessor. A member can change it 4 times at once, and then every 10 rounds. |
| Epoch keys | The change lists the keys on the disk, unless they exceed 32. The server then counts as a holder of exactly those superseded epochs. |
| Polls | The server lacks its earlier [endorsements](../docs/protocol/reading.md), so it endorses only the polls of rounds after the change. |
| Restart | It records the incarnation that each founder has reported in the survey. Only that ends the wait once half of the members are wiped. |
| Chain keys | A wipe destroys them. If 2 of 5, 4 of 10 or 200 of 500 signers are wiped before a [handover](../docs/protocol/chain.md), the ledger still decides joins and orders, but certifies no epoch until a restart. |

### Incarnations

An *incarnation* identifies one write-ahead log of a key. `initialize_log` creates the first. The server starts an empty log with a
random incarnation if its log is missing, is damaged at the undecided height, cannot be replayed, or lacks a vote that a peer shows.

A vote is *recorded* if the application has recorded its signer's incarnation before that height, and *provisional* otherwise. The
signed bytes state which. **A quorum needs the votes of over two thirds of the validators, and recorded votes of over half.** That holds
for polkas, decisions and fetched certificates. Two quorums thus share a validator that has lost no vote.

A server casts provisional votes only after the stall timeout.

| validators | decide with | wait with |
|---|---|---|
| 5 | 2 wiped, or 1 wiped and 1 down | 3 wiped |
| 10 | 4 wiped, or 1 wiped and 3 down | 5 wiped |
| 500 | 249 wiped, or 100 wiped and 149 down | 250 wiped |
