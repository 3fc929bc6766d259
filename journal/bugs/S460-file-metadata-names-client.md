# A file's length or time named a stopped client

**Found.** A model that tested the programs named 5 of 5 stopped clients from the length of `reserved-space`, and again from the
modification time of `conversations.key`.

**Cause.** The reserve kept the exact length of the directory at the first run, whose last admission is the client's own. The send
time was a public function of the identifier, and each write of a round follows it at a fixed distance. That time also identified a
client behind a proxy to an observer of its link.

**Fix.** The reserve's length follows from the capacity alone, and an existing file grows to it at the next write of the store. The
send time is a keyed hash of the mailbox, in the same range as before, and changes every 1,024 rounds. A new time in each round
failed: the check for revocations, which follows a submission, then slipped from every second round to every third. Resetting the
files' times would have left their change times, and those after a crash.

**Tests.** `length_of_the_reserve_does_not_depend_on_the_directory_at_the_first_run`,
`send_time_does_not_follow_from_the_identifier`.

**Cost.** The reserve grows by the directory's length and up to 64 KiB. Send times are random instead of evenly spaced.

**Limit.** The files show when the client was created and when it last ran, and servers see who joins, sends and leaves when.

**The finder's script** counts three right guesses of five as the bug. Random send times give that with a calculated probability of 1.6%. It failed in 1 of 13 runs.
