# Checks of the fixes after 0.4.0

*Models ran these*, on one machine with 32 cores and 125 GB.

## 100 servers, of which 30 are frozen for 100 rounds

A development build of 00c4a237 ran once, on real processes and an otherwise idle machine. It had 300 clients, rounds of 6 s, and only 3,600 prefilled rows.
All 1,605 messages were read, and the checker passed. It counted 103 rounds as unhealthy.

## The scripts of earlier finders

168 of them ran on a release build of 00c4a237, beside compilers. Those on overloads and resource limits, and the shell scripts, did not. 159 passed.

| script | result |
|---|---|
| `single_message_delayed_by_sender_with_many_mailboxes` | A regression, now fixed: [W799](bugs/W799-burst-of-long-texts-unnamed.md) |
| `rounds_do_not_resume_after_two_thirds_upgrade`, `upgraded_network_has_no_epoch_certificate` | [H481](bugs/H481-upgrade-after-departures.md) |
| `modification_time_identifies_stopped_client` | It [guessed right by chance](bugs/S460-file-metadata-names-client.md), and passed 12 further runs. |
| `reissued_invitation_stays_valid` | It submits [no order](bugs/S483-replaced-invitation.md). |
| `deleted_texts_stay_readable_after_crash`, `saved_message_lost_after_sender_restored_from_plain_copy` | Their set-ups lack [`--no-proxy`](bugs/S461-lock-of-starting-client.md). |
| `link_keys_never_erased_after_crash` | Its set-up saw no commit after the outage. |
| `client_stranded_after_full_server_turnover` | It shows the limit of [H436](bugs/H436-missing-rendezvous-names.md). |

The same commit kept every promise in 252 new seeds of `qpost-lab simulate`, from 3,000,000 on.

## Successors of four scripts

Each passed on 8e448e82. None was run on the release that had its bug, or checked by a second model.

| script | change |
|---|---|
| `deleted_texts_stay_readable_after_crash`, `saved_message_lost_after_sender_restored_from_plain_copy` | The copied client gets `--no-proxy`. |
| `reissued_invitation_stays_valid` | It submits the order that `reissue` has written. |
| `link_keys_never_erased_after_crash` | It waits for a commit at server 1, since server 0 can now reach its planted kill earlier. |

## The ignored tests

The 17 ignored tests of correctness in the lab and the servers ran on 757ba985, on a busy machine. 13 passed, and three had stale expectations, which are
corrected ([T872](bugs/T872-rounds-without-merged-selectors.md), [T873](bugs/T873-stale-slow-tests.md)). `mailbox_that_overflowed_before_the_ordinary_window_is_read_in_order` was stopped after 80 minutes.
