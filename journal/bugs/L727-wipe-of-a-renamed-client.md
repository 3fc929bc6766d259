# L727 and W728: the wipe of a renamed client

**Found** by a model that followed a lead: after a complete wipe of a suspended or renamed client, its daemon said that the keys are not erased (W728).

**How it showed.** The test for that also put another client at the earlier path. The daemon wiped that one (L727).

**Cause.** The daemon erased whatever its path led to, and took any identity file there for its own. It did not know that a command had erased its directory.

**Fix.** It keeps a handle of its directory, and touches nothing if the path leads to another. `client wipe` tells it that the command reports the result.

**Test.** `wipe_of_a_renamed_client_succeeds_and_spares_another_at_its_earlier_path`.

**Cost.** None.
