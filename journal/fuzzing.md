# Coverage-guided fuzzing

The parsers' tests applied one random mutation to a valid value, with three separate mutators. One mutation rarely changes an enum's
variant into another that still decodes, and a signed value failed at its signature.

## Options

| option | result |
|---|---|
| cargo-fuzz | Not tried: its targets are a separate crate, but the ledger, the consensus pool, the frames and the envelopes are private. |
| bolero | Not tried: its corpus is files, which go stale with each change of a message. |
| libFuzzer's `LLVMFuzzerRunDriver`, called from a test | Chosen. A test builds its seeds from the current types, and has its crate's fixtures. It needs 40 lines, no crate and no nightly compiler. |

libFuzzer needs an instrumented build, so it cannot be the quick test too. One seeded mutator stays for `cargo test`.

## Runs

`.ci/fuzz` ran four times as the messages changed, for 60, 90, 45 and 20 s per target, with one corpus, on 4 busy AMD EPYC cores. The
last run was on `90bfb88`, where the frames got another 130 s. That makes 296 million inputs. The edges are libFuzzer's `cov` in
the last run. They include inlined library code, and no line coverage was measured.

| target | inputs | edges |
|---|---|---|
| `fuzz_block_neither_panics_nor_changes_the_membership_otherwise` | 5,862,060 | 2,904 |
| `fuzz_configuration_causes_no_panic` | 12,121,826 | 372 |
| `fuzz_content_parses_only_with_its_version_and_does_not_decrypt` | 6,042,860 | 397 |
| `fuzz_email_yields_no_other_invitation` | 1,979,547 | 421 |
| `fuzz_frames_of_a_member_cause_no_panic` | 12,789 | 42,468 |
| `fuzz_hello_or_request_is_not_authentic` | 11,891,299 | 1,452 |
| `fuzz_index_gives_a_name_no_other_key` | 1,414,266 | 525 |
| `fuzz_log_yields_only_written_records` | 6,801,319 | 56 |
| `fuzz_messages_name_only_valid_spans` | 25,002,770 | 372 |
| `fuzz_messages_of_one_validator_decide_nothing` | 6,209,389 | 1,713 |
| `fuzz_organizer_files_cause_no_panic` | 1,591,643 | 2,233 |
| `fuzz_part_opens_only_unmodified_and_under_its_own_code` | 56,957,870 | 256 |
| `fuzz_payloads_of_a_peer_cause_no_panic` | 5,495,035 | 934 |
| `fuzz_plaintexts_respect_the_limit` | 18,943,500 | 129 |
| `fuzz_proof_yields_no_other_epoch_or_signer_set` | 6,963,965 | 952 |
| `fuzz_replies_cause_no_panic_and_no_wrong_mailbox` | 18,015,941 | 851 |
| `fuzz_report_of_one_server_discards_no_row` | 5,763,549 | 346 |
| `fuzz_reports_admissions_and_history_put_no_markup_on_the_page` | 1,501,241 | 3,361 |
| `fuzz_share_yields_no_piece_of_a_wrong_length` | 53,770,425 | 76 |
| `fuzz_sheet_is_written_without_control_characters` | 900,895 | 1,324 |
| `fuzz_signed_transactions_keep_the_invariants` | 610,661 | 2,930 |
| `fuzz_snapshot_is_refused_even_with_a_valid_checksum` | 3,130,838 | 4,630 |
| `fuzz_status_causes_no_panic` | 12,782,817 | 796 |
| `fuzz_token_content_causes_no_panic_or_large_allocation` | 283,795 | 3,296 |
| `fuzz_upload_is_refused_or_changes_the_digests_of_the_shares` | 11,247,128 | 165 |
| `fuzz_wire_messages_round_trip` | 20,554,815 | 2,839 |

## Findings

| finding | outcome |
|---|---|
| A proposed result with round 2^64 - 1 overflowed in every validator, before its holders were checked. It took 9,010 inputs. The seeded test had never changed a seal into a result. | A build with overflow checks panicked, and a release build wrapped. Saturating two sums exposed a third, so such a block is now invalid. |
| An empty chain proof verifies. | The assertion was too narrow: a prefix of a proof is a valid page, and yields no epoch. |
| A repair request can name a code of 0 lanes. | The assertion was wrong: the responder refuses every encoding that it does not store. |

The target for a member's frames is weak. With counters in the arithmetic kernels it ran 8 inputs per second, and without them 45. Its
coverage also follows the honest servers' round, so it guides little.
