package io.runflat.storage.segment;

import io.runflat.common.PartitionId;
import io.runflat.common.file.DiskFullException;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem.OpenMode;
import io.runflat.storage.io.DirectoryContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Names, syncs and deletes the files of all segments. They share one directory, so one directory sync per checkpoint
 * covers them. Owned by the background loop, except where noted.
 */
public final class SegmentFiles {
    public static final String DIRECTORY_NAME = "segments";

    private final DirectoryContext context;
    private final AtomicLong nextSegmentId;
    private final SequencedSet<Path> unsyncedFiles = new LinkedHashSet<>();
    private final Queue<Path> filesToDelete = new ArrayDeque<>();

    /** {@code firstSegmentId} is random, so that no restart reuses an ID. */
    public SegmentFiles(DirectoryContext context, long firstSegmentId) {
        this.context = context;
        this.nextSegmentId = new AtomicLong(firstSegmentId);
    }

    static Path getDataPath(DirectoryContext context, Segment segment) {
        return getDirectory(context).resolve(segment.getBaseName() + Segment.DATA_SUFFIX);
    }

    static Path getIndexPath(DirectoryContext context, Segment segment) {
        return getDirectory(context).resolve(segment.getBaseName() + Segment.INDEX_SUFFIX);
    }

    private static Path getDirectory(DirectoryContext context) {
        return context.path().resolve(DIRECTORY_NAME);
    }

    /** Describes an empty segment and touches no file. Thread-safe. */
    public Segment createSegment(PartitionId partitionId, long baseOffset) {
        long id = nextSegmentId.getAndIncrement();
        long nowMs = context.clock().getWallClockMs();
        int intervalBytes = context.config().segments().indexIntervalBytes();
        return new Segment(
                partitionId, id, baseOffset, baseOffset, 0, 0, Long.MIN_VALUE, 0, intervalBytes, nowMs, nowMs);
    }

    void recordUnsyncedWrite(Segment segment) {
        unsyncedFiles.add(getDataPath(context, segment));
    }

    public List<Path> getUnsyncedFiles() {
        return List.copyOf(unsyncedFiles);
    }

    /** Does nothing for a file that was deleted meanwhile. */
    public void syncFile(Path path) throws IOException {
        if (unsyncedFiles.remove(path)) {
            try (FileHandle file = context.fileSystem().openFile(path, OpenMode.DIRECT_WRITE)) {
                file.sync();
            } catch (DiskFullException e) {
                throw new IOException("Sync of " + path + " failed, and a retry could hide lost data", e);
            }
            context.scheduler().recordSync();
        }
    }

    public void syncDirectory() throws IOException {
        context.fileSystem().syncDirectory(getDirectory(context));
    }

    /** Returns the segment and index files that belong to none of {@code segments}. */
    public List<Path> findOrphanFiles(Collection<Segment> segments) throws IOException {
        Set<String> baseNames = new HashSet<>();
        segments.forEach(segment -> baseNames.add(segment.getBaseName()));
        return context.fileSystem().listDirectory(getDirectory(context)).stream()
                .filter(name -> name.endsWith(Segment.DATA_SUFFIX) || name.endsWith(Segment.INDEX_SUFFIX))
                .filter(name -> !baseNames.contains(name.substring(0, name.lastIndexOf('.'))))
                .map(getDirectory(context)::resolve)
                .toList();
    }

    /** Thread-safe. */
    public void deleteSegments(List<Segment> segments) {
        context.background().submitTask(0, () -> {
            for (Segment segment : segments) {
                deleteFiles(List.of(getDataPath(context, segment), getIndexPath(context, segment)));
            }
        });
    }

    /** Deletes one file per task, so that other background work interleaves. Recovery repeats a lost deletion. */
    public void deleteFiles(List<Path> paths) {
        if (filesToDelete.isEmpty() && !paths.isEmpty()) {
            context.background().submitTask(0, this::deleteNextFile);
        }
        filesToDelete.addAll(paths);
    }

    private void deleteNextFile() throws IOException {
        Path path = filesToDelete.remove();
        if (!filesToDelete.isEmpty()) {
            context.background().submitTask(0, this::deleteNextFile);
        }
        unsyncedFiles.remove(path);
        context.fileSystem().deleteIfExists(path);
    }
}
