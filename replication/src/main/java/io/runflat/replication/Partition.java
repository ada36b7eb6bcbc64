package io.runflat.replication;

/** The local replica of a partition, as leader or follower. Owned by its shard's event loop. */
public interface Partition extends ReadablePartition, AppendablePartition {}
