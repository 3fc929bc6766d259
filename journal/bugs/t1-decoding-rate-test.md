# T1: the test of the decoding rate failed on slow machines

**Found by** a model: `requests_that_miss_the_cache_get_only_the_decoding_rate` counted 0 chunks in 9 of 48 runs on 2 cores.

**Cause.** The test made server 0 send requests to itself from outside the simulation. The mesh delivers such a frame inline, and
`tokio::time::Instant::now()` is real time outside a runtime. The responder compared that arrival time with virtual time, and dropped
requests that seemed older than its timeout of 2.4 s. The outcome thus depended on how long the set-up took in real time.

**Fix.** The requests are sent from a task of that host. The seed, the workload and the bounds of 30 to 90 chunks are unchanged. The
test counts 81. The product had no fault. The neighbouring tests send to other servers, which receive inside the simulation.
