# H430: after a long turn, nobody read until a returning server had repaired all rows

**Found by** a model that tested real processes. After a turn of 1,800 rows, a delivered message was read 11 to 24 rounds later.

**Cause.** A server replies only if it holds every row of a window. After a change of turn, 40% of the servers hold the rows of the previous one, which is no reply
quorum. The fallback, recent windows, still had all dense rows and the levels up to stride 50.

**Fix.** Each server announces its first held row when it enters the polls. Every reply reports the first row that a reply quorum of live key holders has, and the
client starts its next window there. Omitted rows do not age, so they lag and are caught up later. All inputs are public, and none is stored.

| option | verdict |
|---|---|
| No rate limit for scarce rows | The wait would still grow with the turn. |
| A fixed window of the newest 64 chunks | With many clients they span less than one commit. They remain as a floor against a gateway that lies. |
| The leader lets the missing rows read as zeros | It saves one failed fetch, but a Byzantine leader could hide rows from all clients. |

**Tests.** `new_mail_is_read_after_a_long_turn_before_the_missed_rows_are_repaired` failed with the report disabled. `reply::availability` checks every code of 5 to 1,000 servers.

**Cost.** 17 bytes per reply, and 1 to 7 per entry into an attempt. One fetch fails after the change. Mail of the previous turn still waits for its repair, since too few
servers have it. A gateway that drops a reply can also limit the next window. Servers that announce rows which they lack bring back the old wait.
