# H512: the fifth survey within a round omitted running servers

**Found by** a model that repeated the survey on processes, as the guide advises.

**Cause.** A server answers 8 survey connections per round, and the survey took a refusal for silence.

**Fix.** It asks a server that is over its quota again, every 10 s.

**Test.** `repeated_surveys_find_all_running_servers` failed before.

**Cost.** A Byzantine server can prolong each pass of a survey by about two minutes.
