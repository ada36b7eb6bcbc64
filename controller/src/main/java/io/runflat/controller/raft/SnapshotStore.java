package io.runflat.controller.raft;

import io.runflat.common.MalformedDataException;
import io.runflat.common.codec.MessageCodec;
import io.runflat.common.file.FileSystem;
import io.runflat.control.log.MetadataLog.Position;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;

/** Holds the latest snapshot as one checksummed file, which Ratis replaces when the leader sends one. Thread-safe. */
final class SnapshotStore implements StateMachineStorage {
    private static final MessageCodec<Snapshot> CODEC = MessageCodec.create(Snapshot.class);
    private static final Pattern FILE_NAME = SimpleStateMachineStorage.SNAPSHOT_REGEX;

    /**
     * @param position the last controller entry; Raft's own entries may follow it in the covered log
     * @param configuration at the end of the covered log; null after a snapshot of release 0.3.0, until the next
     *     configuration entry
     */
    record Snapshot(
            Position position, byte[] state, @Nullable VoterConfiguration configuration) {}

    record SnapshotFile(
            TermIndex covered,
            Path relativePath,
            byte[] content,
            @Nullable LogEntryProto configurationEntry) {}

    private record DecodedPosition(long coveredIndex, long lastEntryIndex) {}

    private final FileSystem fileSystem;
    private final DurableFiles files;
    private final Path groupDirectory;
    private final Path directory;
    private volatile @Nullable SingleFileSnapshotInfo latest;
    private volatile @Nullable DecodedPosition decodedPosition;

    /** The thread that is installing a snapshot. It holds this object's monitor. */
    private volatile @Nullable Thread installingThread;

    SnapshotStore(FileSystem fileSystem, Path groupDirectory) {
        this.fileSystem = fileSystem;
        this.files = new DurableFiles(fileSystem);
        this.groupDirectory = groupDirectory;
        this.directory = groupDirectory.resolve(RaftStorageDirectory.STATE_MACHINE_DIR_NAME);
    }

    /**
     * Returns the last log position that the snapshot covers.
     *
     * @throws MalformedDataException if the snapshot is corrupt
     */
    synchronized Position recoverSnapshot() throws IOException {
        fileSystem.createDirectories(directory);
        deletePartialTransfers();
        latest = findLatestFile();
        readSnapshot();
        syncSnapshot();
        return getCoveredPosition();
    }

    Position getCoveredPosition() {
        SingleFileSnapshotInfo info = latest;
        return Positions.fromTermIndex(info == null ? null : info.getTermIndex());
    }

    /** @throws MalformedDataException if the snapshot is corrupt */
    synchronized @Nullable Snapshot readSnapshot() throws IOException {
        SingleFileSnapshotInfo info = latest;
        if (info == null) {
            return null;
        }
        Snapshot snapshot =
                CODEC.decode(DurableFiles.readChecksummedFile(info.getFile().getPath()));
        decodedPosition =
                new DecodedPosition(info.getIndex(), snapshot.position().index());
        return snapshot;
    }

    /** Returns the index of the snapshot's last controller entry, or an upper bound until it has been read. */
    long getLastEntryIndex() {
        long coveredIndex = getCoveredPosition().index();
        DecodedPosition decoded = decodedPosition;
        return decoded != null && decoded.coveredIndex() == coveredIndex ? decoded.lastEntryIndex() : coveredIndex;
    }

    /**
     * Reads the existing snapshot for a transfer.
     *
     * @throws MalformedDataException if it is corrupt, so that the corruption does not spread
     */
    synchronized SnapshotFile readSnapshotFile() throws IOException {
        SingleFileSnapshotInfo info = Objects.requireNonNull(latest);
        Path file = info.getFile().getPath();
        return new SnapshotFile(
                info.getTermIndex(),
                groupDirectory.relativize(file),
                DurableFiles.readVerifiedContent(file),
                readConfigurationEntry());
    }

    /** Returns the configuration of the snapshot, if it has one. */
    synchronized @Nullable LogEntryProto readConfigurationEntry() throws IOException {
        Snapshot snapshot = readSnapshot();
        return snapshot == null || snapshot.configuration() == null
                ? null
                : snapshot.configuration().toEntry(getCoveredPosition());
    }

    /** @throws MalformedDataException if the snapshot is corrupt on the disk */
    synchronized void verifySnapshot() throws IOException {
        SingleFileSnapshotInfo info = latest;
        if (info != null) {
            files.verifyChecksummedFile(info.getFile().getPath());
        }
    }

    /** Replaces the snapshot, unless an installed one already covers {@code covered}. */
    synchronized void writeSnapshot(TermIndex covered, Snapshot snapshot) throws IOException {
        if (covered.getIndex() <= getCoveredPosition().index()) {
            return;
        }
        String name = SimpleStateMachineStorage.getSnapshotFileName(covered.getTerm(), covered.getIndex());
        files.writeChecksummedFile(directory.resolve(name), CODEC.encode(snapshot));
        latest = findLatestFile();
        for (String otherName : fileSystem.listDirectory(directory)) {
            if (!otherName.equals(name)) {
                fileSystem.deleteIfExists(directory.resolve(otherName));
            }
        }
    }

    /** Runs Ratis's handler for one chunk, which replaces the snapshot directory after the last and syncs nothing. */
    synchronized <T> T installChunk(boolean first, boolean last, CheckedSupplier<T, IOException> handler)
            throws IOException {
        if (first) {
            deletePartialTransfers();
        }
        installingThread = Thread.currentThread();
        try {
            return handler.get();
        } finally {
            installingThread = null;
            if (last) {
                latest = findLatestFile();
                syncSnapshot();
            }
        }
    }

    /**
     * Ratis calls this after it has moved an installed snapshot into the directory, while it purges the log. Refreshing
     * here means that no vote is decided on a purged log and the previous snapshot.
     */
    @Override
    public @Nullable SingleFileSnapshotInfo getLatestSnapshot() {
        if (Thread.currentThread().equals(installingThread)) {
            try {
                latest = findLatestFile();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return latest;
    }

    @Override
    public void init(RaftStorage storage) {
        // recoverSnapshot has run before Ratis starts.
    }

    @Override
    public void format() {
        // Ratis always starts in recovery mode.
    }

    @Override
    public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {
        // writeSnapshot deletes them.
    }

    private @Nullable SingleFileSnapshotInfo findLatestFile() throws IOException {
        SingleFileSnapshotInfo found = null;
        for (String name : fileSystem.listDirectory(directory)) {
            Matcher matcher = FILE_NAME.matcher(name);
            if (matcher.matches() && (found == null || Long.parseLong(matcher.group(2)) > found.getIndex())) {
                Path file = directory.resolve(name);
                found = new SingleFileSnapshotInfo(
                        new FileInfo(file, null),
                        SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile()));
            }
        }
        return found;
    }

    private void syncSnapshot() throws IOException {
        SingleFileSnapshotInfo info = latest;
        if (info != null) {
            files.syncFile(info.getFile().getPath());
        }
        fileSystem.syncDirectory(directory);
        fileSystem.syncDirectory(groupDirectory);
    }

    private void deletePartialTransfers() throws IOException {
        FileUtils.deleteFully(groupDirectory.resolve(RaftStorageDirectory.TMP_DIR_NAME));
    }
}
