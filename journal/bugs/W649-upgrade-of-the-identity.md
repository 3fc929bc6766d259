# W649: the upgrade of `identity.key` came too early

**Found.** A model that tested the fix of S643. A start that was refused as "already running" had rewritten the identity of a running 0.4.0
client, whose backups then failed. A failed upgrade was never logged.

**Cause.** The upgrade preceded both the test for a daemon and the start of the log.

**Fix.** It needs the store's lock, and changes nothing while a daemon runs. The log starts before it.

**Cost.** None.

**Tests.** `refused_start_changes_no_file_of_a_running_client` and `failed_upgrade_of_the_identity_is_logged`.
