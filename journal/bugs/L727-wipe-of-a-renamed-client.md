# L727: a daemon wiped another client

**Found** by the test of [W728](W728-complete-wipe-reported-as-failed.md).

**How it showed.** A running client was renamed, and another was put at its earlier path. The daemon wiped that one.

**Cause.** The daemon erased whatever its path led to, and took any identity file there for its own.

**Fix.** It keeps a handle of its directory, and touches nothing if the path leads to another.

**Test.** `wipe_of_a_renamed_client_succeeds_and_spares_another_at_its_earlier_path`.

**Cost.** None.
