# Who causes the load, and the overview page

## Problem

No byte counter named a topic, client or user, and seeing a cluster at all took Prometheus and Grafana. The fleet has 300,000
client IDs, so a counter per name is unbounded, and keeping the first N names would hide a heavy latecomer.

Figures are from one shared machine with a load average of 60 to 110, with the cluster on 4 of its CPUs. Alternatives without a figure were not built.

## Counters

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Recording | A table per thread: 512 buckets, each running Space-Saving on 8 slots | A shared map of `LongAdder` allocates and needs eviction under contention. A counter per connection misses short connections, and its reader must visit every connection |
| Reading | The reader exchanges each table for an empty one, and adds it to 500 counters per kind of name | Summing the threads' tables gives a counter that falls when one thread evicts the name, which Prometheus reads as a reset and a spike. The exchange also replaces any decay: former heavy names have no weight in the next interval |
| Which names get a counter | A free one, or else one for 0.2% of the interval's bytes and 16 KiB | The top 500 of each interval would be 1,000 new series per scrape when all names are light |
| `cluster top` | Two readings of cumulative counters over the internal listener | Rates computed by the broker depend on who else has read them |
| With ACLs | The listener hides client IDs and users by default. Topics and groups stay, as in 0.3.0 | A user name is half of a credential, and an upgrade must not publish it. Hiding topics would break the lag rules of existing installations. A password without TLS protects little |

Recording a request for a topic, a client and a user takes 35 to 46 ns with 10 client IDs and 102 to 125 ns with 300,000, in a loop. Its effect on a
broker's throughput was not measured. A real broker got one request from each of 300,000 IDs, and 1,500 from one more: that counter had exactly its
177,000 bytes of 35.6 MB, and was first in `cluster top`.

## Page

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Metadata | The serving broker's own image, so only brokers serve the page | A second subscription, as in the CLI, doubles the image and shows nothing without a controller |
| Other brokers | The query of `cluster top`. Every broker now times its disks | The browser could fetch each `/metrics`, but needs all addresses, CORS, and megabytes per update |
| History | Recorded only while a page is visible | A sampler in each broker is work for nobody. A stall counter since the start covers the time without a viewer |
| Rendering | DOM calls and SVG, with Trusted Types forbidding markup | A chart library would be fetched code in the repository |

With 200,110 partitions on 4 brokers, 200,000 committed offsets and 2.3 MiB/s, the serving broker's CPU per update was:

| Version | CPU |
|---|---|
| The code of `cluster status`: two lists of all partitions, and streams for each | About 380 ms |
| One pass without a list, and arrays for the high watermarks | About 75 ms |
| Offsets every 40 s instead of 10 s at this size, and a cache of the pass | 50 ms |
| The cache ignores witness sequences | 10 to 16 ms |

During the first version's run the controller demoted the serving broker as slow. The load generator was also logging at DEBUG on the same CPUs, so the cause is
not established; it did not recur. The cache was a wrong guess at first: brokers compare unequal every 3 s under load.

In alternating periods of 40 s, the share of Produce requests above 25 ms was 0.46, 0.19 and 0.04% without a viewer, and 0.20, 0.31 and 0.06% with one.
The response had 7 KB, and grows by 200 bytes per point of the plots, up to 5 minutes.

Screenshots changed three things: the latency axes are logarithmic, because one stall flattened the rest; paths are clipped at their start; and a long interval is
drawn flat. The integration test found that free space was missing for the first 5 s of a new directory.
