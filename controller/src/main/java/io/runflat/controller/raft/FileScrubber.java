package io.runflat.controller.raft;

import io.runflat.common.MalformedDataException;
import io.runflat.common.file.FileSystem;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.function.CheckedRunnable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds damage to the files of a running member, which never reads them, and repairs it from memory. Otherwise damage
 * would accumulate on several members until their next restart. Runs on its own thread.
 *
 * <pre>
 * finding                                   repair
 * a committed entry differs from Ratis's    overwrite it in its segment
 * a missing segment, or a damaged snapshot  write a snapshot after the next entry
 * a missing open segment                    the same, and then restart the member
 * a damaged term file or identity           replace it
 * </pre>
 */
final class FileScrubber {
    private static final Logger LOG = LoggerFactory.getLogger(FileScrubber.class);

    private final RaftServer.Division division;
    private final MemberDirectory directory;
    private final DurableFiles files;
    private final MetadataStateMachine stateMachine;

    FileScrubber(
            RaftServer.Division division,
            MemberDirectory directory,
            FileSystem fileSystem,
            MetadataStateMachine stateMachine) {
        this.division = division;
        this.directory = directory;
        this.files = new DurableFiles(fileSystem);
        this.stateMachine = stateMachine;
    }

    /** Throws if a repair fails. {@code isIntact} tells whether the member has written its identity. */
    void scrubFiles(boolean isIntact) throws IOException {
        repairIfDamaged(directory.getSnapshots()::verifySnapshot, stateMachine::requestSnapshot);
        repairIfDamaged(directory::verifyTermFile, this::replaceTermFile);
        if (isIntact) {
            repairIfDamaged(directory::verifyIdentity, directory::markIntact);
        }
        scrubSegments();
    }

    private static void repairIfDamaged(CheckedRunnable<IOException> check, CheckedRunnable<IOException> repair)
            throws IOException {
        try {
            check.run();
        } catch (IOException | MalformedDataException e) {
            logRepair(e.toString());
            repair.run();
        }
    }

    private static void logRepair(String finding) {
        LOG.warn("Repairing a damaged file from memory: {}. Check the disk of this controller", finding);
    }

    /** Ratis changes its term and writes the file under this monitor. */
    private void replaceTermFile() throws IOException {
        synchronized (division) {
            directory.writeTerm(division.getInfo().getCurrentTerm());
        }
    }

    private void scrubSegments() throws IOException {
        RaftLog log = division.getRaftLog();
        // Read before the listing, so a segment that is listed as open has every entry up to this index.
        long lastIndex = Math.min(log.getLastCommittedIndex(), log.getFlushIndex());
        List<LogRecovery.Segment> segments = directory.listSegments();
        long storedIndex = directory.getSnapshots().getCoveredPosition().index();
        for (LogRecovery.Segment segment : segments) {
            long endIndex = Math.min(segment.endIndex(), lastIndex);
            scrubSegment(segment.file(), encodeSegment(log, segment.startIndex(), endIndex));
            if (segment.startIndex() <= storedIndex + 1) {
                storedIndex = Math.max(storedIndex, endIndex);
            }
        }
        if (storedIndex < lastIndex) {
            logRepair("no segment has the entry at index " + (storedIndex + 1));
            if (segments.stream().anyMatch(segment -> segment.endIndex() >= lastIndex)) {
                stateMachine.requestSnapshot();
            } else {
                stateMachine.replaceOpenSegment();
            }
        }
    }

    /** Ends early at a purged entry, and at one of another term, which belongs to the next segment. */
    private static byte[] encodeSegment(RaftLog log, long startIndex, long endIndex) throws IOException {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        LogEntryProto first = log.get(startIndex);
        for (long index = startIndex; first != null && index <= endIndex; index++) {
            LogEntryProto entry = log.get(index);
            if (entry == null || entry.getTerm() != first.getTerm()) {
                break;
            }
            RaftSegmentScanner.appendFrame(entry, content);
        }
        return content.toByteArray();
    }

    private void scrubSegment(Path file, byte[] expected) throws IOException {
        try {
            if (!hasPrefix(file, expected)) {
                // Must not create the file, and overwrites only committed entries, which Ratis never changes.
                try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                    logRepair(file + " differs from the committed entries");
                    for (ByteBuffer buffer = ByteBuffer.wrap(expected); buffer.hasRemaining(); ) {
                        channel.write(buffer);
                    }
                    channel.force(/* metaData= */ false);
                }
            }
        } catch (NoSuchFileException e) {
            LOG.debug("Ratis has renamed or purged {} since the listing", file, e);
        }
    }

    private boolean hasPrefix(Path file, byte[] expected) {
        try {
            byte[] actual = files.readFromDisk(file);
            return actual.length >= expected.length
                    && Arrays.equals(actual, 0, expected.length, expected, 0, expected.length);
        } catch (IOException e) {
            LOG.debug("Cannot read {}", file, e);
            return false;
        }
    }
}
