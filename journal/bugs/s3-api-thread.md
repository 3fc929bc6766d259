# Listing mail delayed requests

**Found.** A model that tested the programs found that searching 20 MB of mail made 23 of 40 rounds leave over 25 ms late, by up
to 325 ms.

**Cause.** The local API serialized and escaped its responses on the round loop's thread.

**Fix.** The API has its own thread, runtime and blocking pool. In the same experiment, 0 of 40 rounds were over 25 ms late, and
the largest delay was 9 ms.

**Tests.** `api_does_not_share_the_thread_of_the_round_loop`.

**Cost.** One more thread, and its blocking pool.
