package io.runflat.replication.catalog;

import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.common.codec.MessageCodec;
import java.util.List;

/** One broker's replicas of tiered topics. It shows which records have expired, and which have no object. */
public record ReplicaCatalog(List<Replica> replicas) {
    /** Followed by the broker's ID. */
    public static final String PREFIX = "catalog/replicas/";

    public static final MessageCodec<ReplicaCatalog> CODEC = MessageCodec.create(ReplicaCatalog.class);

    public record Replica(PartitionId partitionId, long logStartOffset, LogPosition highWatermark) {}
}
