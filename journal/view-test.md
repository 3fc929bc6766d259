# Testing that the view is independent of the mail

## Problem

The linking test passed release 0.1.0 at 500 servers and over 200 rounds, with attacks at 0.49 to 0.52. Yet one server with
admitted clients linked pairs with accuracy 0.99, from the columns that polls named. The test also passed a build without a shuffle
whose tags were the pair in the clear. Its coalition had no clients, no attack read a body, and two controls rewrote the
record, so they planted exactly the feature that their attack read.

## Options

| option | finding |
|---|---|
| More attacks | Added: markers, exclusion and published bodies. A classifier finds only the leaks that somebody has thought of, and 50 trials detect no less than +0.33. |
| Compare a list of public fields | It would miss each field that a later change adds. Not built. |
| Compare everything, and excuse only bytes that differ like random ones | Chosen. It needs no knowledge of a message's schema, and one differing bit of a header fails it. |

The runs proceed side by side, through bounded queues, so no view is stored.

## What it took to make two runs equal

- Mail consumes randomness. With one seeded sequence per client, that would shift every later nonce, and with it the coins,
  committees and leaders. Each call site therefore has its own stream in this test.
- The lab derives a text from its index among all sends, so the colluders' own messages differed: 21 false differences.
- A simulated crash drops tasks in an unspecified order, which reordered two events in one of 20 seeds.
- Rows that are published in two codes counted as two rounds with the same order: a false alarm in two of 20 seeds.

None of these was a leak.

## Broadcasts counted as independent samples

Seed 1 failed with digests 0.160 from uniform, against a limit of 0.156, because 884 bytes (chi-squared 132 with 127 degrees of
freedom) were counted once per colluding receiver and other view, as 8,353 samples. Uniform bytes with those multiplicities
failed 3,205 of 10,000 trials, and none with each broadcast counted once, which the comparison now does with unchanged constants.

## The missing shuffle

With every cell published and private reads, a build without a shuffle gives equal views. It only loses the second defense. So the
test separately predicts each cell's position from its public input slot: 206 hits without the shuffle, against 15.6 expected.

A later rewrite of the preparation dropped the call that disables the shuffle. A model's review noticed it. The test of the
controls, which requires each to differ in the field that it weakens, fails in that state.

## The linking test on real processes

At 4bf1757, 10 servers and 200 clients gave 58 trials in 20 rounds. Every attack abstained, the detectable advantage was 0.311, and the control
reached 0.84.

## Keeping the hooks out of `qpost`

Cargo unifies features across a workspace build, so a `lab` feature that the lab enables would also be compiled into `qpost`.
The lab therefore depends on packages of its own, in `crates/qpost-lab/builds`, which compile the same sources with that feature.
The price is a second build of three crates, and a copy of their dependency lists.

## The controls

This describes commit e3cc622f.

### Controls

Each control runs weakened code, which is never part of `qpost`.

| control | weakness |
|---|---|
| `polls_by_mail` | Every fetch has polls while cells wait. |
| `dropped_dummies` | An idle client submits nothing. |
| `content_retries` | A fetch is repeated if a cell does not decrypt. |
| `no_shuffle` | Both permutations are the identity. |
| `pair_tag` | A tag is its sender and recipient. |
| `early_entries` | The [table's entries](../docs/protocol/sender-table.md#the-table) are opened before the commit. |
| `tag_without_round`, `tag_without_mailbox` | A tag does not depend on its round, or on its sending mailbox. |
| `zero_dummy_tag` | A dummy's tag is zero. |
| `tag_in_body` | A published body contains its tag. |
| `sums_by_mail` | A client asks for all sums of its mailbox when mail waits. |
| `second_part_by_mail` | A client asks for the second part of a reply only if it needs it. |
| `canary_with_mail` | Every pair counts as a canary, although it keeps its real polls. With one such pair, some runs had too little mail in it to change a request. |
| `sums_by_group` | A member of a group asks for all sums of its mailbox. |
| `announcement_after_mail` | An announcement waits for its announcer's other mail. |

Two poll attempts with the same pads would leak only in the joint distribution of their replies. The server's test
`replies_of_two_attempts_reveal_real_polls_only_in_the_control_with_shared_pads` runs that attack and its control.
`syndromes_of_half_rows_reveal_a_reply_of_whole_rows_only_in_the_control_with_shared_pads` does so for two widths.
