# S686: a fifth of the servers could confirm a false revocation with a small probability

**Found by** a model that checked the limits of the threat model. It was not run on processes.

**Cause.** A client accepts an online key's order from t + 1 key holders, but asked at most 32, of which 17 sufficed. From 85 servers on, all 17 can be Byzantine. With 500 servers that had
probability 3.3 × 10^-5 per download. With a stolen revocation key, they could then show a false revocation in place of a real one.

**Fix.** A sample has 2t + 1 key holders, and at least 32, so t are never its majority. That also covers the other uses of the sample: reinstatements, the directory after a restart, the
retired clients of a partial directory, and the check for concealed revocations. Up to 17 requests run at once, and each timeout doubles them.

**Test.** `order_of_an_online_key_needs_more_senders_than_the_threshold_of_500_servers` failed before. It checks the count, and stages no attack.

**Cost.** None below 80 servers. With 500, each of those queries takes 101 answers instead of 17, and a false count 201 instead of 32. The check runs every two rounds only while a client gets no
mailbox reply. These figures are calculated.
