# Simulation

## Problem

Fault tests need thousands of repeatable runs of the real server and client code, with crashes, pauses and partitions
that behave like TCP.

## Options

| option | finding |
|---|---|
| `turmoil` 0.7 | It has no call that pauses a host, and partitions drop packets (`hold` delays them, but only in both directions). 16 idle hosts for 100 virtual seconds take 4.4 to 4.9 s at its default 1 ms tick, and 0.38 to 0.50 s at 10 ms. |
| One paused runtime for all hosts | It would skip idle time entirely, but stable tokio cannot stop or end the tasks of one host. Not built. |
| One runtime per host, each jumping to its next timer | Tokio does not expose the next deadline, and a clock that has jumped past a packet's arrival cannot go back. Not built. |
| One runtime per host, in steps of the minimum latency | Chosen. |

No packet arrives in the step in which it was sent, so each host runs a whole step alone, and timers and arrivals keep
their exact millisecond. A pause skips the host's steps. A crash drops its runtime.

10 servers in a mesh and 6 clients, with random faults, handshakes and a broadcast per server per second, take 0.38 s of one core
for 100 virtual seconds (mean of 40 runs on a busy AMD EPYC machine). About a quarter is Diffie-Hellman, and most of the
rest is tokio's timer and the stepping. A larger `min_latency` means fewer steps.

## Sources of nondeterminism

- `tokio::sync::watch` assigns each waiter to one of eight lists with the runtime's random number generator. Seeding it
  needs `--cfg tokio_unstable`, which `.cargo/config.toml` sets. A `RUSTFLAGS` variable overrides that file.
- A runtime's drop order of tasks is unspecified. A crash therefore closes sockets and invalidates open files first,
  which also stops `redb` from shutting down cleanly in its destructor.
- The order in which a database flushes pages is unspecified, so `MemoryDisk` sorts unsynced sectors before it draws the
  ones that survive.
- `snow` draws ephemeral keys from the operating system by default. Its resolver now uses `Entropy`.

## Packet loss and processor time

On 125 machines, 0.5% packet loss took the commit of 0.1.0 from 25 s to 40, 65 and 81 s. The simulator lost nothing, and
had even favored a prototype with shorter timeouts that stopped all commits on those machines.

A write now draws the loss of each segment. A loss before the last segment costs 1.25 round trips, and that of the last one
a timeout of one round trip plus 200 ms, which doubles. Later writes wait behind it, and a congestion window limits long
ones. Simulating acknowledgements would have doubled the events, and a lost one is covered by the next.

Processor time is a queue behind the downlink: 62 µs per message, and 90 ns per byte, which together give the 2.7 s per
round that real servers took. Charging the measured thread time would be more exact, but a seed would not repeat.

Seconds from the deadline to the commit for the protocol of 0.1.0, with 100 servers, 200 clients, 4 Mbit/s (1 for a tenth),
100 ms and processor time. This loads each link like the reference network. One run of 4 rounds each.

| loss | 0 | 0.5% | 1% | 2% |
|---|---|---|---|---|
| median | 16.1 | 23.2 | 27.1 | 32.4 |
| worst | 16.4 | 24.2 | 28.6 | 41.6 |

With 500 servers, 5,000 clients and 0.5% loss, it gave 31.3 s, which is less than the machines took.

## Not modelled

A crash never falls between a write and a sync inside one blocking call. Losses are independent, full queues drop nothing,
and a partition never makes TCP itself give up.

## Several threads

The hosts of one step are independent, so `Options::is_parallel` runs them on a thread pool. The linking test needs it:
100 servers take about 25 CPU-seconds a round. One lock on the whole network left 60% of the cores idle, so each host and
socket now has its own: six rounds of 100 servers fell from 89 s to 33 s (one run each, on a busy machine). A seed is not
guaranteed to repeat a parallel run. Fault tests leave it off, and run one seed per thread.
