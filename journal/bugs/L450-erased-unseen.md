# Disappearing mail was erased unseen

**Found.** Models that tested 0.4.0 lost a photo that was never opened, and a text and a file whose output went to a full disk.

**Cause.** A caption counted as a showing of its file. `inbox --mark-read` and `file save` committed the timers before they wrote.

**Fix.** Only its content starts a complete file's timer. The commands read without an effect, write, and then report what they have
shown. `--mark-read` marks in that last step too.

**Tests.** `complete_file_disappears_only_after_its_content_was_shown`,
`timers_start_only_after_the_output_and_a_wait_outlasts_its_message`.

**Cost.** A file that nobody opens stays. Two concurrent `inbox --mark-read` can both print a message.
