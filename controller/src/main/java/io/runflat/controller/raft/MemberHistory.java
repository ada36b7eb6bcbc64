package io.runflat.controller.raft;

import io.runflat.common.MalformedDataException;
import io.runflat.controller.log.CommittedMetadata;
import io.runflat.controller.log.LogSummary;
import io.runflat.controller.log.MetadataLog.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;

/** Holds the latest {@link LogSummary} of this member, and refuses peers of another history. Thread-safe. */
final class MemberHistory {
    private @Nullable LogSummary summary;

    /**
     * Replays a recovered log, including its uncommitted tail. Returns null if this release cannot read it; the controller
     * reports the reason when the entry commits.
     */
    static @Nullable LogSummary summarizeLog(SnapshotStore snapshots, List<Path> segmentFiles, Position lastPosition)
            throws IOException {
        CommittedMetadata metadata = new CommittedMetadata();
        EntryFragments fragments = new EntryFragments();
        SnapshotStore.Snapshot snapshot = snapshots.readSnapshot();
        try {
            if (snapshot != null) {
                metadata.loadSnapshot(snapshot.position(), snapshot.state());
            }
            for (Path file : segmentFiles) {
                for (LogEntryProto raftEntry : RaftSegmentScanner.readEntries(file)) {
                    if (raftEntry.hasStateMachineLogEntry()
                            && raftEntry.getIndex()
                                    > snapshots.getCoveredPosition().index()) {
                        byte[] entry = fragments.addRaftEntry(
                                raftEntry.getStateMachineLogEntry().getLogData().toByteArray());
                        if (entry != null) {
                            metadata.applyEntry(new Position(raftEntry.getTerm(), raftEntry.getIndex()), entry);
                        }
                    }
                }
            }
        } catch (MalformedDataException _) {
            return null;
        }
        return metadata.createSummary(lastPosition, metadata.getProvenCommittedVersion(), lastPosition.term());
    }

    synchronized @Nullable LogSummary getSummary() {
        return summary;
    }

    /** Ignores an earlier prefix, such as the controller's state while it replays the recovered log. */
    synchronized void updateSummary(@Nullable LogSummary candidate) {
        if (summary == null
                || (candidate != null
                        && (candidate.version() >= summary.version()
                                || candidate.position().term()
                                        > summary.position().term()))) {
            summary = candidate;
        }
    }

    /** Both sides treat the exception like an unreachable peer. A peer of an earlier release sends no summary. */
    void checkPeer(@Nullable LogSummary peerSummary) throws IOException {
        checkSummaries(getSummary(), peerSummary);
    }

    /**
     * The peer adopts the applied position of a status as a bound for its votes. That position can be at an entry of Raft
     * itself, in a later term than the summary has, and must not belong to another history either.
     */
    static void checkStatus(MemberStatus status, @Nullable LogSummary peerSummary) throws IOException {
        LogSummary own = status.summary();
        if (own != null) {
            checkSummaries(
                    own.withPosition(Positions.getHigher(own.position(), status.appliedPosition())), peerSummary);
        }
    }

    private static void checkSummaries(@Nullable LogSummary own, @Nullable LogSummary peerSummary) throws IOException {
        if (own != null && peerSummary != null && own.conflictsWith(peerSummary)) {
            throw new IOException("the logs have different histories: the receiver has " + own.describeHistory()
                    + ", and the sender " + peerSummary.describeHistory()
                    + ". Neither is overwritten; see docs/controller-quorum.md");
        }
    }
}
