# H16: a limit on threads made a server panic

**Found by** a model that read the code.

**Cause.** `Environment::run_idle` used `std::thread::spawn`, which panics if the system refuses the thread.

**Fix.** The function then runs on the blocking pool, at the ordinary priority.

**Test.** `function_runs_although_no_thread_can_be_created`.

**Not covered.** tokio panics if its blocking pool has no thread at all and gets none. A server's pipelines occupy several threads of that pool, so it
needs a limit that allows those.
