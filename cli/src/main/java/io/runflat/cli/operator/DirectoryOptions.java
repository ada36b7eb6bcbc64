package io.runflat.cli.operator;

import io.runflat.common.TopicId;
import io.runflat.local.CommandException;
import io.runflat.storage.directory.DirectoryInspection;
import io.runflat.storage.file.LocalFileSystem;
import io.runflat.storage.log.InspectedLog;
import io.runflat.transport.netty.ThreadEventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** Selects a data directory and some of its logs. A directory stores topic IDs, not topic names. */
final class DirectoryOptions {
    private static final int TOPIC_ID_BYTES = 2 * Long.BYTES;

    @Parameters(paramLabel = "DIRECTORY", description = "An entry of a broker's log.dirs.")
    Path path;

    @Option(
            names = "--topic-id",
            paramLabel = "ID",
            converter = TopicIdConverter.class,
            description = "Only this topic: the TopicId of kafka-topics --describe, or the UUID in a broker's log.")
    Optional<TopicId> topicId = Optional.empty();

    @Option(names = "--partition", paramLabel = "INDEX", description = "Only partitions with this index.")
    Optional<Integer> partitionIndex = Optional.empty();

    static final class TopicIdConverter implements ITypeConverter<TopicId> {
        @Override
        public TopicId convert(String text) {
            if (text.matches("[\\w-]{22}")) {
                ByteBuffer bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text));
                return new TopicId(bytes.getLong(), bytes.getLong());
            } else if (text.matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}")) {
                UUID uuid = UUID.fromString(text);
                return new TopicId(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
            }
            throw new TypeConversionException(text + " is neither 22 characters of Base64 nor a UUID");
        }
    }

    /** Returns the form that Kafka's tools print. */
    static String formatTopicId(TopicId id) {
        byte[] bytes = ByteBuffer.allocate(TOPIC_ID_BYTES)
                .putLong(id.high())
                .putLong(id.low())
                .array();
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }

    /** Rejects the directory of a running broker, whose changes would look like corruption. */
    DirectoryInspection inspectDirectory() throws IOException {
        Path lockFile = path.resolve("lock");
        if (Files.exists(lockFile)) {
            try (FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.READ)) {
                if (channel.tryLock(0, Long.MAX_VALUE, true) == null) {
                    throw new CommandException(path + " is in use; stop its broker, or read a snapshot of the volume");
                }
            }
        }
        try (var loop = ThreadEventLoop.start("inspection")) {
            return DirectoryInspection.inspectDirectory(path, new LocalFileSystem(), loop);
        }
    }

    List<InspectedLog> selectLogs(DirectoryInspection inspection) {
        List<InspectedLog> logs = inspection.logs().stream()
                .filter(log -> topicId.isEmpty()
                        || topicId.get().equals(log.getPartitionId().topicId()))
                .filter(log -> partitionIndex.isEmpty()
                        || partitionIndex.get() == log.getPartitionId().index())
                .toList();
        if (logs.isEmpty() && (topicId.isPresent() || partitionIndex.isPresent())) {
            throw new CommandException("No log in " + path + " matches --topic-id and --partition");
        }
        return logs;
    }

    /** Returns the parts of the directory that have lost synced data. */
    static List<String> listDamagedParts(DirectoryInspection inspection) {
        List<String> parts = new ArrayList<>();
        if (!inspection.isIdentityIntact()) {
            parts.add("identity");
        }
        if (!inspection.isCheckpointIntact()) {
            parts.add("checkpoint");
        }
        if (!inspection.isWalIntact()) {
            parts.add("wal");
        }
        return parts;
    }
}
