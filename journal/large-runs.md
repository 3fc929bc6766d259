# Runs on separate machines after the cost changes

Models planned and ran these.

## Questions

The development machine has 32 cores and 125 GB, and other builds and tests kept it saturated. A run of 100 servers and 12,000 clients missed its
deadlines there for that reason, and 1,000 servers need about 90 GB.

| run | question | why one machine cannot answer it |
|---|---|---|
| Fan-out | Do 1,000 servers with 2,000 clients pass the checker? | Its memory was in use. This run and the next decide whether the large one is worth its cost. |
| Load | Do 100 servers with 12,000 clients pass it? | Its processors were in use. |
| Large | Do 60 s rounds hold for 1,000 servers and 50,000 clients, with 50 Mbit/s, 100 ms and 1% loss? | A round needs about 25,000 CPU seconds, and real TCP on lossy links. |
| Reference | What do 500 servers and 5,000 clients cost on the reference links, and does a real power loss lose nothing? | CPU time depends on the packets of an MTU of 1,500, and a power loss needs separate kernels. |
