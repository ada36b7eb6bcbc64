package io.runflat.replication.status;

import io.runflat.common.DirectoryId;
import io.runflat.common.codec.MessageCodec;
import io.runflat.storage.DataDirectory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The response of the service {@link #SERVICE_NAME}. */
public record BrokerStatus(List<Directory> directories, BackfillProgress backfill) {
    public static final String SERVICE_NAME = "broker-status";
    public static final MessageCodec<BrokerStatus> CODEC = MessageCodec.create(BrokerStatus.class);

    /** @param hasSpareSpace false while backfill into the directory is paused; null from a release before 0.3.0 */
    public record Directory(
            DirectoryId id, String path, @Nullable Boolean hasSpareSpace) {}

    public static Directory describeDirectory(DataDirectory directory) {
        return new Directory(
                directory.getId(), directory.getPath().toAbsolutePath().toString(), directory.hasSpareSpace());
    }

    public @Nullable String findPath(DirectoryId directoryId) {
        return directories.stream()
                .filter(directory -> directory.id().equals(directoryId))
                .map(Directory::path)
                .findFirst()
                .orElse(null);
    }
}
