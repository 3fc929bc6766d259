# W1061: the page stated what the client did not know

**Found** by models that used the page and the command.

| claim | cause | fix |
|---|---|---|
| "Safe to go offline" and "0 cells still to fetch", although mail waited | The count had no value for "unknown", and the page ignored up to six known cells. | The status has `reading`. It is `unchecked` unless each mailbox has an authentic reply to a fetch of the last four rounds, which also covers a stopped client, a suspension and an outage. The check is recorded after its transaction, and read before the backlog. |
| A blocked contact gets nothing and is not told | The text ignored groups. | The daemon lists the effect on each shared group, for the dialog and for the command. |
| A file that its recipient deleted is "Expired", and should be sent anew | One state serves an expiry and a refusal. | A file's label and advice are its own. The sender cannot tell a deletion from a lost caption, so the label names both. |
| Mail stayed visible after a wipe | The page waited for the answer to its own request. It learned of a command's wipe only from the client, and waited 30 s for a suspended one, while the command ends after 10 s. | A request to wipe removes the mail from every tab at once. If a task takes 1 s, the page asks for the lock's state, which needs no disk, and conceals the mail if that takes 1 s too. |

The first text for a third party's group said that both still read each other. A run of three clients showed that the blocker gets nothing from the blocked writer.

Concealing the mail whenever a task takes 3 s was rejected, because a search on a slow disk would blank the page.

**Tests.** `reading_is_complete_only_with_a_recent_mailbox_reply_and_no_waiting_cell`, and five tests of the page that fail on release 0.5.0. The deleted file's
test ran once against a real refusal, which took 39 s, and now modifies the response.

**Cost.** The newest 36 lines of a group are not counted as waiting, because a member that is up to date can always have such lines.
