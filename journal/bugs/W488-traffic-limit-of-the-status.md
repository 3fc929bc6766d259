# W488: the status reported a traffic limit that the server did not have

**Found by** a model that followed the volunteer's guide on processes.

**How it showed.** After an edit of `server.toml`, `server status` said that the server had paused and needed no action, while it kept sending.

**Cause.** The status computed the budget from the configuration, which the process reads once.

**Fix.** The process records its limit at the start. The status uses that while it runs, and asks for a restart if the configuration differs.

**Test.** `server_status_names_an_invalid_setting_and_a_reached_traffic_limit` gained the case, and fails with 0.4.0.

**Elsewhere.** The status takes only the bootstrap servers from the configuration, and only to probe them itself.

A model that tested the fix found that a missing record counted as no limit, so the status of a running 0.4.0 advised an early restart. The process now also records that it has
none, and without a record the status uses the configuration.
