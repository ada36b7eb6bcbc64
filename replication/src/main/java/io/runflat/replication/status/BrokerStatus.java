package io.runflat.replication.status;

import io.runflat.common.DirectoryId;
import io.runflat.common.codec.MessageCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The response of the service {@link #SERVICE_NAME}. */
public record BrokerStatus(List<Directory> directories, BackfillProgress backfill) {
    public static final String SERVICE_NAME = "broker-status";
    public static final MessageCodec<BrokerStatus> CODEC = MessageCodec.create(BrokerStatus.class);

    public record Directory(DirectoryId id, String path) {}

    public @Nullable String findPath(DirectoryId directoryId) {
        return directories.stream()
                .filter(directory -> directory.id().equals(directoryId))
                .map(Directory::path)
                .findFirst()
                .orElse(null);
    }
}
