# A copy of a disappearing text stayed without a word

**Found.** Models that tested 0.4.0 showed it with a further recipient and with a forward. One also read that the file route does
not check the draft (S464).

**Cause.** Each copy takes the setting of its own conversation, and nothing compared them. The file route had no `is_draft`.

**Fix.** The transaction that queues the copies refuses one that would outlast another or its source, unless the user allows it.
Texts and files share that transaction and its check of the draft.

**Tests.** `copy_that_would_outlast_a_disappearing_text_needs_the_consent_of_the_user`,
`file_is_refused_if_its_caption_or_its_recipients_are_not_those_of_the_draft`.

**Cost.** A script that writes to conversations with different lifetimes needs `--allow-longer-lifetime`.
