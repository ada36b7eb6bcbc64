# Metrics, probes and log volume

## Problem

A stalled disk no longer shows in client latency, so nothing but the broker can report it. The endpoint must answer during
that stall and must not slow the event loops.

## Decisions

None of the alternatives below was built or measured. The cost of recording was not measured either, beyond a test that it
allocates nothing.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Recording | Fixed buckets of `LongAdder`. The Prometheus client only formats the text and reads the JVM's figures | Its own instruments would put the library into `kafka` and the simulated modules |
| Disk latency | A `FileSystem` decorator that also publishes the start time of each unfinished operation | A histogram alone is silent during a stall, since nothing completes. Hooks in `storage` would miss recovery and the controller |
| Free space | Polled by one thread per directory | `statvfs` in a scrape blocks on a hung mount |
| HTTP | A Netty loop answers the probes; another thread collects | One thread would make a probe wait for a scrape that waits for a shard |
| Consumer lag | The leader exports the high watermark, the coordinator the offsets, and a recording rule subtracts | A coordinator that computes lag needs a request to every leader in each scrape, and then depends on their health |
| Readiness | Ignores degraded disks, catch-up and the controller quorum | A service that drops unready brokers would drop all of them when the controllers are down, although they still serve |
| Log floods | One token bucket per message template, in the appender | Limits at each call site existed in a few classes, and the rest logged once per client connection |

## Check with a real server

Prometheus 2.42 scraped 4 brokers and 3 controllers with the sample TLS configuration, during a restart, a disk replacement,
a controller replacement, a drain and a rebalance. All 35 dashboard queries returned data, and the lag of an idle group
equalled the 11,010 records of its topic. A broker's scrape had 748 lines (59 KB). The dashboard was not opened in Grafana.

That run showed a wrong first rule: the flapping alert counted the controller's ISR removals, so it became pending during
planned restarts. It now counts only the removals that leaders propose.

A counter that first appears with a value of 1 has no `increase`, so counters that alerts use start at 0. Damage that
recovery finds is counted before the first scrape, so its alerts also match a positive series that did not exist earlier.
