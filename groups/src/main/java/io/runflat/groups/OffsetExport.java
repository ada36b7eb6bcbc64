package io.runflat.groups;

import io.runflat.groups.log.GroupStore;
import io.runflat.groups.log.LogEntry.StoredOffset;
import io.runflat.groups.model.CommittedOffset;
import io.runflat.replication.Partition;
import io.runflat.replication.catalog.GroupCatalog;
import io.runflat.storage.remote.VersionedObjects.Version;
import java.util.List;

/**
 * Describes a coordinator's committed offsets for the object store. Offsets of open transactions are not among them.
 */
final class OffsetExport {
    private record GroupSnapshot(String groupId, List<StoredOffset> offsets) {}

    private OffsetExport() {}

    /** {@code store} has applied every entry below the high watermark of {@code leader}. */
    static GroupCatalog.Snapshot captureOffsets(GroupStore store, Partition leader) {
        List<GroupSnapshot> groups = store.getGroups().stream()
                .map(group -> new GroupSnapshot(group.getId(), group.getOffsetSnapshot()))
                .toList();
        return new GroupCatalog.Snapshot(
                new Version(leader.getInfo().leaderEpoch(), leader.getHighWatermark()),
                () -> new GroupCatalog(groups.stream()
                        .map(group -> new GroupCatalog.Group(
                                group.groupId(),
                                group.offsets().stream()
                                        .map(OffsetExport::convertOffset)
                                        .toList()))
                        .toList()));
    }

    private static GroupCatalog.Offset convertOffset(StoredOffset stored) {
        CommittedOffset value = stored.value();
        return new GroupCatalog.Offset(
                stored.partitionId(),
                Boolean.TRUE.equals(value.isFromPredecessor()) ? 0 : value.offset(),
                value.leaderEpoch(),
                value.metadata());
    }
}
