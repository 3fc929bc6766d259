# S686: a fifth of the servers can confirm a false revocation with a small probability

**Found by** a model that checked the limits of the threat model. It is not fixed, and was not run on processes.

**Cause.** A client accepts an online key's order from t + 1 key holders, but asks at most 32, of which 17 suffice. From 85 servers on, all 17 can be Byzantine. With 500 servers that has
probability 3.3 × 10^-5 per download. With a stolen revocation key, they can then show a false revocation in place of a real one, and the client writes to the revoked device.

**Not tried.** Asking until t + 1 agree. With 500 servers that takes at least 101 connections of every client for each online revocation.

**Test.** `order_of_an_online_key_needs_more_senders_than_the_threshold_of_500_servers` is expected to fail. It checks the count, and stages no attack.
