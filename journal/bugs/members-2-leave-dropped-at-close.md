# The leave of a consumer that closed without waiting was discarded

**Found by** a tester (a model). After `close(Duration.ZERO)` with the consumer protocol, partitions had no reader for 45 s, and a static successor failed.

**Cause.** The leave waited for the commit ahead of it. At the close it was discarded as a query, which has no effect without its response.

**Fix.** ConsumerGroupHeartbeat has its own request class, which counts after a close and then waits for no earlier request. The coordinator keeps a
connection's commits and heartbeats in order, and [rejects an abandoned join](record-5-delayed-join-gives-two-owners.md).

**Test.** `CommitOrderTest.leaveOfTheConsumerProtocolCountsAfterAClose`. **Cost.** None.
