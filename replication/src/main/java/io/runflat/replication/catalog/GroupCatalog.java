package io.runflat.replication.catalog;

import io.runflat.common.PartitionId;
import io.runflat.common.codec.MessageCodec;
import io.runflat.storage.remote.VersionedObjects.Version;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The committed offsets in one partition of the offsets topic. */
public record GroupCatalog(List<Group> groups) {
    /** Followed by the partition's index. */
    public static final String PREFIX = "catalog/groups/";

    public static final MessageCodec<GroupCatalog> CODEC = MessageCodec.create(GroupCatalog.class);

    public record Group(String groupId, List<Offset> offsets) {}

    /** {@code leaderEpoch} is -1 if the client supplied none. */
    public record Offset(PartitionId partitionId, long offset, int leaderEpoch, String metadata) {}

    /** {@code content} may run on any thread. */
    public record Snapshot(Version version, Supplier<GroupCatalog> content) {}

    /** The broker's coordinators. Thread-safe. */
    public interface Source {
        /** {@code callback} runs once on any loop, with null unless this broker coordinates the partition. */
        void captureOffsets(PartitionId offsetsPartitionId, Consumer<@Nullable Snapshot> callback);
    }
}
