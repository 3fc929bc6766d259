# W488: the status reported a traffic limit that the server did not have

**Found by** a model that followed the volunteer's guide on processes.

**How it showed.** After an edit of `server.toml`, `server status` said that the server had paused and needed no action, while it kept sending.

**Cause.** The status computed the budget from the configuration, which the process reads once.

**Fix.** The process records its limit at the start. The status uses that while it runs, and asks for a restart if the configuration differs.

**Test.** `server_status_names_an_invalid_setting_and_a_reached_traffic_limit` gained the case, and fails with 0.4.0.

**Elsewhere.** The status takes only the bootstrap servers from the configuration, and only to probe them itself.
