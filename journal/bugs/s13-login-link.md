# The login link was visible to other users

**Found.** The documents stated that `web --open` shows the link in the process list, and that `api.json` can be stale. A model
found by reading that a link outlives a suspension.

**Cause.** The link was an argument, and its lifetime used only the monotonic clock.

**Fix.** `--open` passes a private file that redirects to the link. A code also expires by the wall clock. The token of a stale
`api.json` is invalid, because each run has a new one, but the manual's script could send a text to another program. It now
checks the file's lock, as the commands do.

**Tests.** `wait_for_delivery_covers_earlier_messages_and_no_argument_has_the_login_link`,
`a_login_code_works_once_and_expires`.

**Cost.** A sandboxed browser may not see the file. The link is still printed.
