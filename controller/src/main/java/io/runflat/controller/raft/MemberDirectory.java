package io.runflat.controller.raft;

import io.runflat.common.MalformedDataException;
import io.runflat.common.codec.MessageCodec;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.control.log.LogSummary;
import io.runflat.control.log.MetadataLog.Position;
import io.runflat.controller.raft.MemberStatus.StorageState;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Properties;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's files. Every method blocks on the disk.
 *
 * <pre>
 * raft.lock              locked while the member runs
 * meta.properties        read only by kafka-metadata-quorum add-controller
 * raft/identity          the {@link QuorumIdentity}; exists once the member has caught up
 * raft/GROUP/current/    Ratis's term file and segments
 * raft/GROUP/sm/         the snapshot
 * raft-damaged-N/        a former raft/ in which recovery found corruption
 * </pre>
 */
final class MemberDirectory implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(MemberDirectory.class);
    private static final MessageCodec<QuorumIdentity> IDENTITY_CODEC = MessageCodec.create(QuorumIdentity.class);
    private static final String DAMAGED_PREFIX = "raft-damaged-";

    private final QuorumConfig config;
    private final FileSystem fileSystem;
    private final DurableFiles files;
    private final Path storageDirectory;
    private final Path identityFile;
    private final Path logDirectory;
    private final Path termFile;
    private final SnapshotStore snapshots;
    private @Nullable FileHandle lockFile;

    MemberDirectory(QuorumConfig config, FileSystem fileSystem) {
        this.config = config;
        this.fileSystem = fileSystem;
        files = new DurableFiles(fileSystem);
        storageDirectory = config.directory().resolve("raft");
        identityFile = storageDirectory.resolve("identity");
        Path groupDirectory =
                storageDirectory.resolve(RatisIds.GROUP_ID.getUuid().toString());
        logDirectory = groupDirectory.resolve(RaftStorageDirectory.CURRENT_DIR_NAME);
        termFile = logDirectory.resolve("raft-meta");
        snapshots = new SnapshotStore(fileSystem, groupDirectory);
    }

    Path getStorageDirectory() {
        return storageDirectory;
    }

    SnapshotStore getSnapshots() {
        return snapshots;
    }

    /** Locks the directory, repairs a torn tail, and replaces corrupt storage with an empty one. */
    MemberStatus recoverStorage() throws IOException {
        fileSystem.createDirectories(config.directory());
        lockFile = fileSystem.openFile(config.directory().resolve("raft.lock"), FileSystem.OpenMode.BUFFERED);
        if (!lockFile.tryLock()) {
            throw new IOException("Another process has locked the directory");
        }
        if (!config.voters().containsKey(config.nodeId())) {
            writeMetaProperties();
        }
        try {
            return readStatus();
        } catch (MalformedDataException corruption) {
            if (config.getPeerIds().isEmpty()) {
                throw new IOException(
                        corruption.getMessage() + ", and no other controller has a copy; restore a backup", corruption);
            }
            List<Integer> numbers = listDamagedNumbers();
            Path target = getDamagedDirectory(numbers.isEmpty() ? 1 : numbers.getLast() + 1);
            LOG.error("{}. Moving the files to {} and rebuilding from the peers", corruption.getMessage(), target);
            fileSystem.renameFile(storageDirectory, target);
            return readStatus();
        }
    }

    /** Records a vote for this member in {@code term}, so that Ratis grants no other. Ratis must not be running. */
    void writeTerm(long term) throws IOException {
        String content = "term=" + term + "\nvotedFor=" + RatisIds.toPeerId(config.nodeId()) + "\n";
        files.replaceFile(termFile, content.getBytes(StandardCharsets.US_ASCII));
    }

    /** Records that the member has caught up. Of the damaged copies, only the latest is retained. */
    void markIntact() throws IOException {
        files.writeChecksummedFile(identityFile, IDENTITY_CODEC.encode(config.getIdentity()));
        List<Integer> numbers = listDamagedNumbers();
        for (int number : numbers.subList(0, Math.max(0, numbers.size() - 1))) {
            FileUtils.deleteFully(getDamagedDirectory(number));
        }
    }

    List<LogRecovery.Segment> listSegments() throws IOException {
        return LogRecovery.listSegments(fileSystem, logDirectory);
    }

    /** @throws MalformedDataException if the file is corrupt on the disk */
    void verifyIdentity() throws IOException {
        files.verifyChecksummedFile(identityFile);
    }

    /** @throws MalformedDataException if the file is corrupt on the disk */
    void verifyTermFile() throws IOException {
        parseTerm(files.readFromDisk(termFile));
    }

    /** Ratis creates and renames its segments and its term file without syncing their directory. */
    void syncLogDirectory() throws IOException {
        fileSystem.syncDirectory(logDirectory);
    }

    /** Throws if the disk has failed or is full. */
    void probeDisk() throws IOException {
        Path probeFile = storageDirectory.resolve("probe");
        files.replaceFile(probeFile, new byte[FileSystem.BLOCK_SIZE]);
        fileSystem.deleteIfExists(probeFile);
    }

    @Override
    public void close() throws IOException {
        if (lockFile != null) {
            lockFile.close();
        }
    }

    /** The tool requires a directory ID, which the controllers ignore. */
    private void writeMetaProperties() throws IOException {
        UUID id = UUID.nameUUIDFromBytes((config.clusterId() + "/" + config.nodeId()).getBytes(StandardCharsets.UTF_8));
        byte[] idBytes = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(id.getMostSignificantBits())
                .putLong(id.getLeastSignificantBits())
                .array();
        String content = "version=1\ncluster.id=" + config.clusterId() + "\nnode.id=" + config.nodeId()
                + "\ndirectory.id=" + Base64.getUrlEncoder().withoutPadding().encodeToString(idBytes) + "\n";
        files.replaceFile(config.directory().resolve("meta.properties"), content.getBytes(StandardCharsets.UTF_8));
    }

    /** Ratis writes this file apart from the snapshot, and it can refer to an entry that recovery has truncated. */
    private void recoverConfigurationFile() throws IOException {
        Path file = logDirectory.resolve("raft-meta.conf");
        LogEntryProto entry = snapshots.readConfigurationEntry();
        if (entry == null) {
            fileSystem.deleteIfExists(file);
        } else {
            files.replaceFile(file, entry.toByteArray());
        }
    }

    private void checkIdentity(QuorumIdentity identity, @Nullable LogSummary summary) throws IOException {
        if (!identity.isCompatible(config.getIdentity(), summary)) {
            throw createIdentityError(identity);
        }
    }

    private IOException createIdentityError(QuorumIdentity identity) {
        return new IOException(
                "The directory belongs to " + identity + ", but the configuration has " + config.getIdentity());
    }

    private QuorumIdentity readIdentity() throws IOException {
        return IDENTITY_CODEC.decode(DurableFiles.readChecksummedFile(identityFile));
    }

    private MemberStatus readStatus() throws IOException {
        StorageState state = readStorageState();
        fileSystem.createDirectories(logDirectory);
        Position snapshotPosition = snapshots.recoverSnapshot();
        Position lastPosition = LogRecovery.recoverLog(fileSystem, logDirectory, snapshotPosition);
        long term = fileSystem.exists(termFile) ? readTerm() : 0;
        recoverConfigurationFile();
        fileSystem.syncDirectory(storageDirectory);
        fileSystem.syncDirectory(config.directory());
        if (state == StorageState.UNINITIALIZED) {
            fileSystem.syncAncestors(config.directory());
        }
        LogSummary summary = MemberHistory.summarizeLog(
                snapshots, LogRecovery.listSegmentFiles(fileSystem, logDirectory), lastPosition);
        if (state == StorageState.INTACT) {
            checkIdentity(readIdentity(), summary);
        }
        return new MemberStatus(state, Math.max(term, lastPosition.term()), lastPosition, snapshotPosition, summary);
    }

    private StorageState readStorageState() throws IOException {
        if (!fileSystem.exists(identityFile)) {
            return listDamagedNumbers().isEmpty() ? StorageState.UNINITIALIZED : StorageState.DAMAGED;
        }
        QuorumIdentity identity = readIdentity();
        if (!identity.clusterId().equals(config.clusterId())) {
            throw createIdentityError(identity);
        }
        if (!fileSystem.exists(termFile)) {
            throw new MalformedDataException(termFile + " is missing");
        }
        return StorageState.INTACT;
    }

    /**
     * On a full disk, Ratis can replace the term file with an empty one. The log is then still complete, and the
     * {@link StartupGate} bounds the lost term and vote as it does for an old disk.
     */
    private long readTerm() throws IOException {
        if (Files.size(termFile) == 0) {
            LOG.warn("{} is empty after a failed write. Taking the term from the log and the peers", termFile);
            return 0;
        }
        return parseTerm(Files.readAllBytes(termFile));
    }

    private long parseTerm(byte[] content) throws IOException {
        Properties properties = new Properties();
        try {
            properties.load(new ByteArrayInputStream(content));
            return Long.parseLong(properties.getProperty("term", ""));
        } catch (IllegalArgumentException e) {
            throw new MalformedDataException(termFile + " has no valid term", e);
        }
    }

    private List<Integer> listDamagedNumbers() throws IOException {
        return fileSystem.listDirectory(config.directory()).stream()
                .filter(name -> name.matches(DAMAGED_PREFIX + "[1-9]\\d{0,8}"))
                .map(name -> Integer.parseInt(name.substring(DAMAGED_PREFIX.length())))
                .sorted()
                .toList();
    }

    private Path getDamagedDirectory(int number) {
        return config.directory().resolve(DAMAGED_PREFIX + number);
    }
}
