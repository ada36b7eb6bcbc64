# Replicas diverge after two metadata histories used one leader epoch (open)

**Found by** a tester (a model), by reading the code. It was reproduced in a replication test that publishes both histories' images, not on real processes.

**How it shows.** Lost entries elect broker 1 in epoch 1, and controllers that continue from an old disk elect broker 3 in epoch 1. Both acknowledge writes. After the loss is accepted, broker 1 leads with `1, 10, 11, 12`, and broker 3 joins the ISR with `1, 20, 21, 12`.

**Cause.** Replicas compare only epochs and offsets, which identify a record only if each epoch has one leader. The acceptance's epoch margin separates later elections, not those before it.

**Fixes considered, none implemented.**

- Store the ID of the electing controller term with each leader epoch, and compare it. That changes the log format and the replication protocol.
- Compare a checksum of the last common batch. Compaction, retention and absent ranges can remove that batch from either log.
- Quarantine every follower's whole log after a search. That doubles the disk use, and removes the sources of an incomplete winner's backfill.

**Test.** `RetainedLogTest.replicasAgreeAfterTwoHistoriesUsedOneLeaderEpoch` is expected to fail.
