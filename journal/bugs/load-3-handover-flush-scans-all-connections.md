# For ten minutes after a restart, each new producer stalled another broker

**Found by** a tester (a model). Beside 12,000 idle connections, one new producer of 6,000 partitions delayed an unrelated topic on the former leader by 1.2 s.

**Cause.** Each partition's flush copied and checked the broker's whole list of connections, and scanned all forwarding queues.

**Fix.** Each shard publishes up to which arrival time its input is dispatched, per hash of the topic. It visits only connections that have read since they were idle.
A flush reads those times, and the oldest forwarded batch of its partition. The delay was then 20 ms, and the producer cost that broker 0.9 CPU seconds instead of 10.3.

**Test.** `InputBarrierTest.queriesShareOneScanOfTheConnections`.

**Cost.** A flush now waits for a blocked producer of any partition of its topic, or of one in 64 other topics.
