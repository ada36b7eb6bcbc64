# One failed link blocked `read_committed` consumers without limit

A tester (a model) dropped the packets between a transaction's coordinator and a leader that shared no partition with it. The commit succeeded, but no record was readable for 60 s, and `cluster status` reported a healthy cluster.

**Cause.** Brokers probed only those with which they shared a partition.

**Fix.** A broker also probes each broker to which its transactions open a connection, as a coordinator or as a participant. The controller treats that link like any other: it demotes one end, whose leaderships move, and the status shows the demotion.

| Option | Result |
|---|---|
| Coordinators probe all brokers | Not chosen. With 50 partitions that is nearly a full mesh, also in clusters without transactions |
| Probe only while a request is unanswered | Not chosen. The demotion ends the request, so the broker would be restored while the link is still broken |
| Probe from the first connection until the process ends | Chosen |

**Tests.** `ImpairmentTest.demotesOneEndOfAFailedLinkThatNoPartitionUses`.

**Cost.** One more probed link for each such pair. A link that fails before its first use needs 3 s to count as unreachable, instead of 700 ms.
