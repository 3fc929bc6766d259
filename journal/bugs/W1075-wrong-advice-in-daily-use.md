# W1075: wrong advice and slow answers in daily use

**Found by** a model that used release 0.5.0 as an organizer and as an editor. None loses mail.

| find | fix | test |
|---|---|---|
| The monitor advised replacing a server that had paused at its traffic limit. | A health report states whether the server asks for light work, and the monitor's history keeps that after its departure. | `server_that_pauses_at_its_traffic_limit_is_named_and_needs_no_replacement` |
| An expired invitation was listed as `invited`, and an import skipped it. | It is listed as `expired`, an import counts those, and `--renew-expired` replaces them. | `expired_invitations_are_listed_and_renewed_from_their_sheet` |
| One text per round from a verified contact was called a flood. | An accepted contact floods only with at least 8 unread cells. | `sender_of_one_text_per_round_is_a_flooder_unless_it_is_accepted` |
| `inbox --from` decrypted every message. | It reads only the conversations of matching contacts, and those of groups. | `listing_of_one_sender_reads_no_message_of_another` |

Among 1,001 messages, the listing of the only one of a sender allocates 16 KB. A scan of the range, which every such listing used before, allocates 833 KB. Wall time was not measured.
Texts to groups are still all decrypted, because no index has their writers.

## Rejected

- **Renewing expired invitations in every import.** The offline directory knows who has joined only from imported members, so it would invite working clients again.
- **Never counting read cells as a flood.** A stranger's steady texts must still be named (W791).

## Not fixed

- **A change of the IP address costs two rounds.** `close_acknowledgements` replaces a connection after two silent rounds. Replacing all after one would also abort a slow
  upload, which the same function expects after a silent round. A fix should dial new connections beside the old ones, and keep those that answer first. It was not tried.
- **Deleting mail frees no disk space.** `redb` can compact a database, with exclusive access and several commits. It needs a trigger that does not walk the whole tree after each
  deletion, and tests of failed syncs with the mirror. It must not delay the start of a session, which servers see. It was not tried.
