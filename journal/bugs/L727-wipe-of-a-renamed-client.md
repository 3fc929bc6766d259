# L727 and W728: the wipe of a renamed client

**Found** by a model that followed a lead: after a complete wipe of a suspended or renamed client, its daemon said that the keys are not erased (W728).

**How it showed.** The test for that also put another client at the earlier path. The daemon wiped that one (L727).

**Cause.** The daemon erased whatever its path led to, and took any identity file there for its own. It did not know that a command had erased its directory.

**Fix.** It keeps a handle of its directory, and touches nothing if the path leads to another. `client wipe` tells it that the command reports the result.

A model that tested this fix saw the running client overwrite the other's `requests.state`, which then did not start (H737). Each access of its disk now makes
the same check.

**Tests.** `wipe_of_a_renamed_client_succeeds_and_spares_another_at_its_earlier_path`, `renamed_client_writes_no_file_of_another_at_its_earlier_path`.

**Cost.** None.
