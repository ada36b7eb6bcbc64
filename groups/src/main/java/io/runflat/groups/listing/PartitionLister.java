package io.runflat.groups.listing;

import io.runflat.common.PartitionId;
import io.runflat.groups.model.GroupListing;
import java.util.function.Consumer;

/** This broker's coordinators. */
public interface PartitionLister {
    /**
     * Succeeds only if this broker coordinated the partition after the call. {@code callback} runs on any shard's loop.
     */
    void listPartition(PartitionId partitionId, boolean includeGroups, Consumer<GroupListing> callback);
}
