# A batch that needed over 5 s on the link was never replicated

A tester (a model) sent one record of 48 MB to brokers that each send at most 100 Mbit/s. It was never acknowledged, and partitions of another topic stalled for 8 to 35 s, repeatedly.

**Cause.** The follower (5 s), the leader (10 s) and `RangeClient` (2 s for repairs and waiting readers) counted only whole messages as signs of life. Each attempt started from the first byte.

**Fix.** The transport reports the parts of an incomplete message, and they restart the timeouts of the follower and of `RangeClient`. Meanwhile the follower sends an empty report every 2.5 s, which restarts the leader's. The protocol is unchanged. Metadata snapshots were already sent in fragments.

**Tests.** `SlowLinkTest.largeBatchCommitsAfterOneTransfer`, `RepairTest.waitsForAResponseThatArrivesSlowly`, `NettyTransportTest.reportsThePartsOfALargeMessageBeforeItIsComplete`. In the tester's scenario the record was acknowledged within 10 s, and the longest gap of the other topic was 1.0 s (1 run).

**Still open.** Both showed with 66 MB at 40 Mbit/s.

- The partitions that share the replication connection wait behind the batch: up to 29.5 s. Interleaving needs a protocol that splits a batch. `SlowLinkTest.otherPartitionCommitsDuringTheTransfer` is expected to fail.
- The saturated link delays the leader's probes, so it is demoted as slow, and its successor starts the transfer again. The relapse backoff lengthens the intervals. One run had no acknowledgment within 90 s, and another had it after 250 s. The reports do not tell this from a second broker with a slow network, which must be demoted. `ImpairmentTest.linkDelayThatMovesWithTheLeadershipDemotesAtMostOneBroker` is expected to fail.

**Cost.** A repair stays with a peer that answers slowly until the controller marks that peer as impaired. Before, it asked the next peer after 2 s.
