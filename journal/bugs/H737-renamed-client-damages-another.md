# H737: a renamed client damaged another

**Found** by a model that tested the fix of [L727](L727-wipe-of-a-renamed-client.md).

**How it showed.** The running client overwrote the `requests.state` of another at its earlier path, which then did not start.

**Cause.** Only the wipe checked where the path leads.

**Fix.** Each access of its disk makes the same check.

**Test.** `renamed_client_writes_no_file_of_another_at_its_earlier_path`.

**Cost.** None.
