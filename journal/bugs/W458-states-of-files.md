# Incomplete files had wrong states

**Found.** A model that tested 0.4.0 saw `read` for a file of which 2 of 146 parts had arrived, and "only on this device" for one
whose caption had been read. Another saw `delivered` for a file whose first half had expired during a pause of its sender (L506).

**Cause.** A deleted and a complete file gave the same receipt. A message had the lower state of its two halves. A file's timeout
counted from its latest chunk.

**Fix.** A recipient answers a file that it deleted while incomplete with a refusal, and the message becomes `expired`. A file whose
caption has left is `resending` and has `is_caption_saved`. A new state would have broken programs that know the six. An undelivered
file whose first chunks have reached the timeout is sent again whole, with a query whose answer skips what has arrived.

**Tests.** `file_that_its_recipient_deletes_is_read_only_if_it_was_complete`, `half_sent_file_is_reported_as_having_left`,
`file_whose_first_chunks_have_expired_during_a_pause_is_delivered_whole`.

**Cost.** A sender learns that its file was deleted. A paused file is sent up to three times to a silent recipient.
