# W722: a file removed a draft's recipients

**Found** by models that read the code and tested the programs. It was a lead.

**How it showed.** `send --file` without a caption removed the further recipients of a draft without a text.

**Cause.** The empty caption equalled the empty draft.

**Fix.** Only a message that is sent as the draft does that.

**Test.** `file_without_a_caption_keeps_the_further_recipients_unless_it_is_the_draft`.

**Cost.** None.
