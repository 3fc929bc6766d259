# H311: a client missed its first round

**Found by** a model, in three seeds of the lab's scenarios. They had three causes. Each seed failed before its fix, and is now a test in `scenarios.rs`.

| seed | cause | fix | test |
|---|---|---|---|
| `long-stall` 700073 | Under an expired certificate, the client asked for the epoch at its send time, and skipped the round although the answer took 20 ms. | It waits for the epoch and its committee's status while the round can still be used. | `clients_send_in_the_round_in_which_a_long_stall_ends` |
| `turnover` 300000 | It waited a sixth of a round for each vanished key holder in turn. | In its first query, and under an expired certificate, each timeout doubles the running requests. | `client_that_returns_after_a_turnover_sends_in_its_first_round` |
| `clock-steps` 700136 | It started with a clock that was two days fast, and so rightly sent nothing. After the correction it reported no traffic for that round at all. | It derives its first round again from the monotonic clock. | `client_that_starts_with_a_fast_clock_reports_the_traffic_of_its_first_round` |

Other queries keep one further request per timeout, so that slow servers get no more work. None of these depends on mail.

**Cost.** If its first servers are silent for 6 s, a starting client asks four at once instead of three, and then eight. A client whose epoch arrives late sends after its usual time.
During a stall, a client asks all 16 sampled servers in each round as before, but sooner if they are slow.
