package io.runflat.storage.segment;

import io.runflat.common.ClusterTime;
import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.file.DiskFullException;
import io.runflat.common.file.FileHandle;
import io.runflat.storage.CompactionState;
import io.runflat.storage.io.DirectoryContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Names, syncs and deletes the files of all segments. They share one directory, so one directory sync per checkpoint
 * covers them. Owned by the background loop, except where noted.
 */
public final class SegmentFiles implements ProducerPageFiles.Directory {
    public static final String DIRECTORY_NAME = "segments";

    private static final List<String> SUFFIXES =
            List.of(Segment.DATA_SUFFIX, Segment.INDEX_SUFFIX, Segment.COPY_SUFFIX, Segment.REPAIR_SUFFIX);

    /** The files that belong to no segment, and the segments that have no data file. */
    public record Listing(List<Path> orphanFiles, List<Segment> missingSegments) {}

    private final DirectoryContext context;
    private final EventLoop volumeSyncLoop;
    private final AtomicLong nextSegmentId;
    private final SharedFiles sharedFiles;
    private final ProducerPageFiles producerPages;
    private final SequencedSet<Path> unsyncedFiles = new LinkedHashSet<>();
    private final Queue<Path> filesToDelete = new ArrayDeque<>();

    /** The files whose last write preceded the running volume sync, or null if none is running. */
    private @Nullable Set<Path> filesInVolumeSync;

    /** {@code firstSegmentId} is random, so that no restart reuses an ID. */
    public SegmentFiles(DirectoryContext context, EventLoop volumeSyncLoop, long firstSegmentId) {
        this.context = context;
        this.volumeSyncLoop = volumeSyncLoop;
        this.nextSegmentId = new AtomicLong(firstSegmentId);
        this.sharedFiles = new SharedFiles(context);
        this.producerPages = new ProducerPageFiles(context, this);
    }

    /** Thread-safe. */
    public ProducerPageFiles getProducerPages() {
        return producerPages;
    }

    @Override
    public Path getDirectory() {
        return getDirectory(context);
    }

    /** Thread-safe. */
    @Override
    public long createFileId() {
        return nextSegmentId.getAndIncrement();
    }

    public SharedFiles getSharedFiles() {
        return sharedFiles;
    }

    static Path getDataPath(DirectoryContext context, Segment segment) {
        return getPath(context, segment, Segment.DATA_SUFFIX);
    }

    static Path getIndexPath(DirectoryContext context, Segment segment) {
        return getPath(context, segment, Segment.INDEX_SUFFIX);
    }

    static Path getPath(DirectoryContext context, Segment segment, String suffix) {
        return getDirectory(context).resolve(segment.getBaseName() + suffix);
    }

    private static Path getDirectory(DirectoryContext context) {
        return context.path().resolve(DIRECTORY_NAME);
    }

    /** Describes an empty segment and touches no file. Thread-safe. */
    public Segment createSegment(PartitionId partitionId, long baseOffset) {
        long id = createFileId();
        long nowMs = context.clock().getWallClockMs();
        int intervalBytes = context.config().segments().indexIntervalBytes();
        return new Segment(
                partitionId,
                id,
                baseOffset,
                baseOffset,
                0,
                0,
                Long.MIN_VALUE,
                0,
                intervalBytes,
                nowMs,
                ClusterTime.UNKNOWN_MS,
                CompactionState.NOT_COMPACTED,
                0,
                0,
                0,
                true);
    }

    void recordUnsyncedWrite(Segment segment) {
        recordUnsyncedFile(getDataPath(context, segment));
    }

    @Override
    public void recordUnsyncedFile(Path path) {
        unsyncedFiles.add(path);
        if (filesInVolumeSync != null) {
            filesInVolumeSync.remove(path);
        }
    }

    public List<Path> getUnsyncedFiles() {
        return List.copyOf(unsyncedFiles);
    }

    /** Skips a file that was deleted meanwhile. */
    @Override
    public void syncFiles(List<Path> paths) throws IOException {
        for (Path path : paths) {
            if (unsyncedFiles.remove(path)) {
                try {
                    syncFile(path);
                } catch (DiskFullException e) {
                    throw new IOException("Sync of " + path + " failed, and a retry could hide lost data", e);
                }
                context.background().getLoop().recordProgress();
            }
        }
        if (!paths.isEmpty()) {
            context.scheduler().recordSyncs(paths.size());
        }
    }

    /** Needs no write permission, since an operator may have restored the file with another owner. */
    private void syncFile(Path path) throws IOException {
        try (FileHandle file = StoredFiles.openIfReadable(context.fileSystem(), path)) {
            if (file != null) {
                file.sync();
            } else if (context.fileSystem().exists(path) && trySyncVolume()) {
                unsyncedFiles.clear();
            }
        }
    }

    /**
     * Syncs all files in one operation, which can take any time on a healthy volume that other programs write to. It
     * therefore runs on a loop of its own, whose delay does not count as a stall. {@code onFinished} gets whether every
     * write before this call is durable, which is false if the file system cannot or an earlier call is still running.
     */
    public void startVolumeSync(Consumer<Boolean> onFinished) {
        if (filesInVolumeSync != null) {
            onFinished.accept(false);
            return;
        }
        Set<Path> coveredFiles = new HashSet<>(unsyncedFiles);
        filesInVolumeSync = coveredFiles;
        volumeSyncLoop.execute(() -> {
            try {
                boolean isSynced = !context.status().isStopped() && trySyncVolume();
                context.background().submitTask(0, () -> {
                    filesInVolumeSync = null;
                    if (isSynced) {
                        unsyncedFiles.removeAll(coveredFiles);
                    }
                    onFinished.accept(isSynced);
                });
            } catch (IOException e) {
                context.status().failDirectory(e);
            }
        });
    }

    /** Thread-safe. */
    private boolean trySyncVolume() throws IOException {
        boolean isSynced = context.fileSystem().trySyncVolume(getDirectory(context));
        if (isSynced) {
            CodeProbes.recordHit("storage.volume_synced");
            context.scheduler().recordSyncs(1);
        }
        return isSynced;
    }

    /** Returns whether {@code segment} refers to small batches and has no copy file. Thread-safe. */
    public boolean isUnsorted(Segment segment) {
        return sharedFiles.getUnsortedSegments().containsSegment(segment);
    }

    @Override
    public void syncDirectory() throws IOException {
        context.fileSystem().syncDirectory(getDirectory(context));
    }

    /** Registers the {@code segments} that need shared files, and compares them with the directory. */
    public Listing recoverSegments(Collection<Segment> segments) throws IOException {
        // Releases before 0.5.0 collected garbage through this file.
        context.fileSystem().deleteIfExists(getDirectory(context).resolve("copy.tmp"));
        // By ID, since formatting every name would take most of the start-up time of a large directory.
        Long2ObjectHashMap<Segment> segmentsById = new Long2ObjectHashMap<>(2 * segments.size(), 0.6f);
        for (Segment segment : segments) {
            segmentsById.put(segment.id(), segment);
            if (segment.hasReferences()) {
                sharedFiles.putSegment(segment);
            }
        }
        List<Path> orphanFiles = new ArrayList<>();
        LongHashSet presentIds = new LongHashSet(2 * segments.size());
        for (String name : context.fileSystem().listDirectory(getDirectory(context))) {
            int suffixIndex = Math.max(0, name.lastIndexOf('.'));
            String suffix = name.substring(suffixIndex);
            OptionalLong id = Segment.parseId(name, suffixIndex);
            if (id.isPresent() && suffix.equals(Segment.SORT_SUFFIX)) {
                // Not as an orphan: a queued deletion could remove the file of the next pass.
                context.fileSystem().deleteIfExists(getDirectory(context).resolve(name));
            }
            if (id.isPresent() && suffix.equals(ProducerPageFiles.SUFFIX)) {
                producerPages.addFile(id.getAsLong());
            }
            if (id.isEmpty()) {
                continue;
            }
            Segment segment = segmentsById.get(id.getAsLong());
            if (!SUFFIXES.contains(suffix)) {
                sharedFiles
                        .getIncompleteCopies()
                        .recoverMarker(getDirectory(context).resolve(name), suffix, segment);
            } else if (segment == null) {
                orphanFiles.add(getDirectory(context).resolve(name));
            } else if (suffix.equals(Segment.COPY_SUFFIX)) {
                sharedFiles.removeSegment(segment);
            } else if (suffix.equals(Segment.DATA_SUFFIX)) {
                presentIds.add(segment.id());
            }
        }
        return new Listing(
                orphanFiles,
                segments.stream()
                        .filter(segment -> !presentIds.contains(segment.id()))
                        .toList());
    }

    /** Has the copy file of {@code segment} written again, from its shared files. Thread-safe. */
    void reportCorruptCopy(Segment segment) {
        context.background().submitTask(0, () -> {
            deleteQueuedFiles();
            if (context.fileSystem().exists(getPath(context, segment, Segment.COPY_SUFFIX))) {
                sharedFiles.retainFilesOfCorruptCopy(segment);
            }
        });
    }

    /** Thread-safe. */
    public void deleteSegments(List<Segment> segments) {
        context.background().submitTask(0, () -> {
            for (Segment segment : segments) {
                sharedFiles.removeSegment(segment);
                sharedFiles.getIncompleteCopies().releaseFiles(segment);
                deleteFiles(SUFFIXES.stream()
                        .map(suffix -> getPath(context, segment, suffix))
                        .toList());
            }
        });
    }

    /** Deletes one file per task, so that other background work interleaves. Recovery repeats a lost deletion. */
    @Override
    public void deleteFiles(List<Path> paths) {
        if (filesToDelete.isEmpty() && !paths.isEmpty()) {
            context.background().submitTask(0, this::deleteNextFile);
        }
        filesToDelete.addAll(paths);
    }

    /** Completes the queued deletions, for a write that needs their space. */
    public void deleteQueuedFiles() throws IOException {
        while (!filesToDelete.isEmpty()) {
            deleteFile(filesToDelete.remove());
            context.background().getLoop().recordProgress();
        }
    }

    private void deleteNextFile() throws IOException {
        Path path = filesToDelete.poll();
        if (!filesToDelete.isEmpty()) {
            context.background().submitTask(0, this::deleteNextFile);
        }
        if (path != null) {
            deleteFile(path);
        }
    }

    private void deleteFile(Path path) throws IOException {
        unsyncedFiles.remove(path);
        context.fileSystem().deleteIfExists(path);
    }
}
