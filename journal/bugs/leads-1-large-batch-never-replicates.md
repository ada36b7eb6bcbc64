# A batch that needed over 5 s on the link was never replicated

A tester (a model) sent one record of 48 MB to brokers that each send at most 100 Mbit/s. It was never acknowledged, and partitions of another topic stalled for 8 to 35 s, repeatedly.

**Cause.** The follower (5 s), the leader (10 s) and `RangeClient` (2 s for repairs and waiting readers) counted only whole messages as signs of life. Each attempt started from the first byte.

**Fix.** The transport reports the parts of an incomplete message, and they restart the timeouts of the follower and of `RangeClient`. Meanwhile the follower sends an empty report every 2.5 s, which restarts the leader's. The protocol is unchanged. Metadata snapshots were already sent in fragments.

**Tests.** `SlowLinkTest.largeBatchCommitsAfterOneTransfer`, `RepairTest.waitsForAResponseThatArrivesSlowly`, `NettyTransportTest.reportsThePartsOfALargeMessageBeforeItIsComplete`. In the tester's scenario the record was acknowledged within 10 s, and the longest gap of the other topic was 1.0 s (1 run).

With 66 MB at 40 Mbit/s, [other partitions waited and the leaders were demoted in turn](large-batch-stalls-partitions-and-rotates-leaders.md).

**Cost.** A repair stays with a peer that answers slowly until the controller marks that peer as impaired. Before, it asked the next peer after 2 s.
