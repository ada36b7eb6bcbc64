package io.runflat.controller.raft;

import io.runflat.common.MalformedDataException;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.control.log.MetadataLog.Position;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs the segment files before Ratis opens them. Ratis either rejects a torn tail or discards everything after any
 * damage.
 *
 * <pre>
 * finding                                        action
 * a segment that the snapshot covers             delete it: a purge was interrupted
 * an invalid or zeroed tail of the open segment  truncate it
 * entries after the end in a segment's name      truncate them: Ratis does not sync a truncation
 * an open segment without a valid entry          delete it
 * any other invalid frame, or a missing index    report corruption and change nothing
 * </pre>
 */
final class LogRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);
    private static final Pattern SEGMENT_NAME = Pattern.compile("log_(?:inprogress_)?(\\d{1,18})(?:-(\\d{1,18}))?");

    /** Ratis ignores the extension of an open segment. */
    private static final Pattern OPEN_SEGMENT_COPY_NAME = Pattern.compile("log_inprogress_\\d+\\..*");

    private static final long OPEN = Long.MAX_VALUE;

    /** @param endIndex {@link Long#MAX_VALUE} for the open segment */
    record Segment(Path file, long startIndex, long endIndex) {}

    private LogRecovery() {}

    /**
     * Returns the last position of the log and snapshot, which is durable afterwards.
     *
     * @throws MalformedDataException if synced data is corrupt or missing
     */
    static Position recoverLog(FileSystem fileSystem, Path directory, Position snapshotPosition) throws IOException {
        List<Path> obsoleteFiles = new ArrayList<>();
        List<Segment> segments = listSegments(fileSystem, directory);
        Position lastPosition = snapshotPosition;
        for (Segment segment : segments) {
            if (segment.endIndex() <= snapshotPosition.index()) {
                obsoleteFiles.add(segment.file());
                continue;
            }
            RaftSegmentScanner.Result result =
                    RaftSegmentScanner.scanSegment(segment.file(), segment.startIndex(), segment.endIndex());
            boolean isTail = segment.endIndex() == OPEN && segment.equals(segments.getLast());
            if (!isTail && result.lastPosition().index() != segment.endIndex()) {
                throw new MalformedDataException(segment.file() + " is valid only up to " + result.lastPosition());
            }
            boolean overlapsSnapshot =
                    lastPosition.equals(snapshotPosition) && segment.startIndex() <= snapshotPosition.index();
            if (!overlapsSnapshot && segment.startIndex() != lastPosition.index() + 1) {
                throw new MalformedDataException(segment.file() + " does not follow index " + lastPosition.index());
            }
            if (result.lastPosition().index() <= snapshotPosition.index()) {
                obsoleteFiles.add(segment.file());
                continue;
            }
            if (isTail || result.torn()) {
                truncateTail(fileSystem, segment.file(), result);
            }
            lastPosition = result.lastPosition();
        }
        for (Path file : obsoleteFiles) {
            fileSystem.deleteIfExists(file);
        }
        fileSystem.syncDirectory(directory);
        return Positions.getHigher(lastPosition, snapshotPosition);
    }

    /** Returns the segment files in the order of the log. */
    static List<Path> listSegmentFiles(FileSystem fileSystem, Path directory) throws IOException {
        return listSegments(fileSystem, directory).stream().map(Segment::file).toList();
    }

    private static void truncateTail(FileSystem fileSystem, Path file, RaftSegmentScanner.Result result)
            throws IOException {
        if (result.torn()) {
            LOG.warn("Truncating the torn or obsolete tail of {} after {}", file, result.lastPosition());
        }
        try (FileHandle handle = fileSystem.openFile(file, FileSystem.OpenMode.BUFFERED)) {
            handle.truncate(result.validSize());
            // A failed sync leaves its pages readable and clean, so that only a new write brings them to the disk.
            ByteBuffer content = ByteBuffer.allocate(result.validSize());
            handle.read(content, 0);
            handle.write(content.flip(), 0);
            handle.sync();
        }
    }

    static List<Segment> listSegments(FileSystem fileSystem, Path directory) throws IOException {
        List<Segment> segments = new ArrayList<>();
        for (String name : fileSystem.listDirectory(directory)) {
            Matcher matcher = SEGMENT_NAME.matcher(name);
            if (matcher.matches()) {
                long endIndex = matcher.group(2) == null ? OPEN : Long.parseLong(matcher.group(2));
                segments.add(new Segment(directory.resolve(name), Long.parseLong(matcher.group(1)), endIndex));
            } else if (OPEN_SEGMENT_COPY_NAME.matcher(name).matches()) {
                throw new IOException(
                        directory.resolve(name) + " would be loaded as a segment; move it out of that directory");
            }
        }
        segments.sort(Comparator.comparingLong(Segment::startIndex));
        return segments;
    }
}
