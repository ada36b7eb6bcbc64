package io.runflat.storage.directory;

import io.runflat.common.DirectoryId;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.storage.file.Checksums;
import io.runflat.storage.file.FormatVersion;
import io.runflat.storage.io.DirectoryContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of the identity file. Its format version stands for the whole directory.
 *
 * @param walFileCount recovery expects at least this many recycled WAL files
 * @param sharedEndIndex the index of the next shared file to create
 * @param knownBrokerIds fill the rest of the file, from format version 3
 */
record Identity(
        DirectoryId directoryId,
        long formationId,
        long walSalt,
        int walFileCount,
        int sharedEndIndex,
        int formatVersion,
        List<Integer> knownBrokerIds) {
    private static final String FILE_NAME = DirectoryContext.IDENTITY_FILE_NAME;
    private static final int MAGIC = 0x52464944; // "RFID"
    private static final int MIN_SIZE = 3 * Integer.BYTES;
    private static final int MAX_SIZE = 1 << 20;

    Identity withDirectoryId(DirectoryId value) {
        return new Identity(value, formationId, walSalt, walFileCount, sharedEndIndex, formatVersion, knownBrokerIds);
    }

    Identity withFormationId(long value) {
        return new Identity(directoryId, value, walSalt, walFileCount, sharedEndIndex, formatVersion, knownBrokerIds);
    }

    Identity withWalFileCount(int value) {
        return new Identity(directoryId, formationId, walSalt, value, sharedEndIndex, formatVersion, knownBrokerIds);
    }

    Identity withSharedEndIndex(int value) {
        return new Identity(directoryId, formationId, walSalt, walFileCount, value, formatVersion, knownBrokerIds);
    }

    Identity withKnownBrokerIds(List<Integer> value) {
        return new Identity(directoryId, formationId, walSalt, walFileCount, sharedEndIndex, formatVersion, value);
    }

    /**
     * Must be durable before a checkpoint or frame of the current version, which an older release would count as
     * damage.
     */
    Identity withCurrentFormatVersion() {
        return new Identity(
                directoryId, formationId, walSalt, walFileCount, sharedEndIndex, FormatVersion.CURRENT, knownBrokerIds);
    }

    static boolean exists(DirectoryContext context) throws IOException {
        return context.fileSystem().exists(context.path().resolve(FILE_NAME));
    }

    /** Returns null if the file is missing or damaged. In every format version, the checksum ends the file. */
    static @Nullable Identity readIdentity(DirectoryContext context) throws IOException {
        if (!exists(context)) {
            return null;
        }
        Path path = context.path().resolve(FILE_NAME);
        ByteBuffer input;
        try (FileHandle file = context.fileSystem().openFile(path, FileSystem.OpenMode.BUFFERED)) {
            input = ByteBuffer.allocate((int) Math.min(file.getSize(), MAX_SIZE));
            file.read(input, 0);
        }
        int checksumIndex = input.flip().limit() - Integer.BYTES;
        if (input.limit() < MIN_SIZE
                || input.getInt() != MAGIC
                || input.getInt(checksumIndex) != Checksums.computeChecksum(0, input, 0, checksumIndex)) {
            return null;
        }
        int version = FormatVersion.requireSupported(input.getInt(), path);
        return new Identity(
                new DirectoryId(input.getLong()),
                input.getLong(),
                input.getLong(),
                input.getInt(),
                input.getInt(),
                version,
                readBrokerIds(input, checksumIndex));
    }

    private static List<Integer> readBrokerIds(ByteBuffer input, int endIndex) {
        List<Integer> brokerIds = new ArrayList<>();
        while (input.position() + Integer.BYTES <= endIndex) {
            brokerIds.add(input.getInt());
        }
        return List.copyOf(brokerIds);
    }

    /** Atomic and durable. */
    void writeIdentity(DirectoryContext context) throws IOException {
        ByteBuffer output = ByteBuffer.allocate(FileSystem.BLOCK_SIZE + knownBrokerIds.size() * Integer.BYTES)
                .putInt(MAGIC)
                .putInt(formatVersion);
        output.putLong(directoryId.value())
                .putLong(formationId)
                .putLong(walSalt)
                .putInt(walFileCount)
                .putInt(sharedEndIndex);
        knownBrokerIds.forEach(output::putInt);
        output.putInt(Checksums.computeChecksum(0, output, 0, output.position()));
        FileSystem fileSystem = context.fileSystem();
        Path temporaryPath = context.path().resolve(FILE_NAME + ".tmp");
        fileSystem.deleteIfExists(temporaryPath);
        try (FileHandle file = fileSystem.openFile(temporaryPath, FileSystem.OpenMode.BUFFERED)) {
            file.write(output.flip(), 0);
            file.sync();
        }
        fileSystem.renameFile(temporaryPath, context.path().resolve(FILE_NAME));
        fileSystem.syncDirectory(context.path());
    }
}
