# `--wait delivered` returned before it was safe to go offline

**Found.** A model that tested the programs found that it returned while an earlier text to another contact was queued.

**Cause.** It waited only for its own messages.

**Fix.** It also waits until `undelivered_message_count` is 0.

**Tests.** `wait_for_delivery_covers_earlier_messages_and_no_argument_has_the_login_link`.

**Cost.** It waits for the whole outbox, including what other commands add meanwhile.
