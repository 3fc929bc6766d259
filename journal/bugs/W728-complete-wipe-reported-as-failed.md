# W728: a daemon reported a complete wipe as failed

**Found** by a model that followed a lead.

**How it showed.** After a complete wipe of a suspended or renamed client, its daemon said that the keys are not erased.

**Cause.** It did not know that a command had erased its directory.

**Fix.** `client wipe` tells it that the command reports the result.

**Test.** `wipe_of_a_renamed_client_succeeds_and_spares_another_at_its_earlier_path`.

**Cost.** None.
