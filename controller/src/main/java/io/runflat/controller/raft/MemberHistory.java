package io.runflat.controller.raft;

import io.runflat.common.MalformedDataException;
import io.runflat.control.log.CommittedMetadata;
import io.runflat.control.log.LogSummary;
import io.runflat.control.log.MetadataLog.Position;
import io.runflat.metadata.MetadataRecord.VoterSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the latest {@link LogSummary} of this member, and rejects peers of another history. Thread-safe.
 *
 * <p>Each formation and each term has a random ID in the log, which retains those of the last 1,024 terms. An admin
 * change gets its response only after a further entry has recorded its commit, so a returning member that has the only
 * copy is not overwritten. A disk does not record that its last entries were committed: if it is ahead of the quorum
 * only by entries that were in flight together, they are overwritten like any uncommitted suffix.
 */
final class MemberHistory {
    private static final Logger LOG = LoggerFactory.getLogger(MemberHistory.class);

    private record Extension(LogSummary prefix, LogSummary result) {}

    private @Nullable LogSummary summary;
    private volatile LogSummary appliedSummary = new CommittedMetadata().createSummary(Position.NONE, 0, 0);

    /** Lets one thread at a time copy the unapplied entries. Guards {@link #lastExtension}. */
    private final Object extensionLock = new Object();

    /** Spares each heartbeat the decoding of the same entries. */
    private @Nullable Extension lastExtension;

    /**
     * Replays a recovered log, including its uncommitted tail. Returns null if this release cannot read it; the
     * controller reports the reason when the entry commits.
     */
    static @Nullable LogSummary summarizeLog(SnapshotStore snapshots, List<Path> segmentFiles, Position lastPosition)
            throws IOException {
        CommittedMetadata metadata = CommittedMetadata.createForSummary();
        EntryFragments fragments = new EntryFragments();
        SnapshotStore.Snapshot snapshot = snapshots.readSnapshot();
        try {
            if (snapshot != null) {
                metadata.loadSnapshot(snapshot.position(), snapshot.state());
            }
            for (Path file : segmentFiles) {
                for (LogEntryProto raftEntry : RaftSegmentScanner.readEntries(file)) {
                    if (raftEntry.getIndex() > snapshots.getCoveredPosition().index()) {
                        extractEntry(raftEntry, fragments, metadata::applyEntry);
                    }
                }
            }
        } catch (MalformedDataException _) {
            return null;
        }
        return metadata.createSummary(lastPosition, metadata.getProvenCommittedVersion(), lastPosition.term());
    }

    private static void extractEntry(
            LogEntryProto raftEntry, EntryFragments fragments, BiConsumer<Position, byte[]> consumer) {
        if (raftEntry.hasStateMachineLogEntry()) {
            byte[] entry = fragments.addRaftEntry(
                    raftEntry.getStateMachineLogEntry().getLogData().toByteArray());
            if (entry != null) {
                consumer.accept(new Position(raftEntry.getTerm(), raftEntry.getIndex()), entry);
            }
        }
    }

    boolean hasAppliedRemoval(int nodeId) {
        VoterSet voters = appliedSummary.voterSet();
        return voters != null && voters.removedIds().contains(nodeId);
    }

    /** Returns the recovered or the applied prefix, whichever is later. */
    synchronized @Nullable LogSummary getSummary() {
        return summary;
    }

    /**
     * Returns the summary to compare with a peer's. Raft elects by the term of the last entry, committed or not, so the
     * summary must reach that term. It must also include the metadata entries before it, or a member that has not
     * applied them yet would seem to lack them.
     */
    @Nullable
    LogSummary summarizeToEnd(RaftLogView log) {
        LogSummary latest = getSummary();
        Position endPosition = log.getEndPosition();
        if (latest == null || endPosition.term() <= latest.position().term()) {
            return latest;
        }
        try {
            LogSummary extended = extendAppliedSummary(log, endPosition);
            if (extended.version() >= latest.committedVersion()) {
                return extended;
            }
        } catch (IOException | MalformedDataException | IllegalStateException e) {
            LOG.debug("Cannot summarize the entries up to {}", endPosition, e);
        }
        // Missing entries can only reject a peer.
        return latest.withPosition(endPosition);
    }

    /**
     * Returns the summary for a peer's {@link StartupGate}. It includes the entries that this member has not applied,
     * because they may change the voters, or register brokers that have witnessed later versions. Returns null if this
     * release cannot decode them, like {@link #summarizeLog}.
     *
     * @throws IOException until a snapshot is loaded, or during a truncation. The peer then requests it again
     */
    @Nullable
    LogSummary summarizeForGate(RaftLogView log, Position endPosition) throws IOException {
        LogSummary latest = getSummary();
        if (latest == null || latest.position().equals(endPosition)) {
            return latest;
        }
        try {
            return extendAppliedSummary(log, endPosition);
        } catch (MalformedDataException | IllegalStateException e) {
            LOG.debug("Cannot summarize the entries up to {}", endPosition, e);
            return null;
        }
    }

    /** A leader may have truncated the recovered tail, so only the applied prefix is known to be in the log. */
    private LogSummary extendAppliedSummary(RaftLogView log, Position endPosition) throws IOException {
        synchronized (extensionLock) {
            LogSummary prefix = appliedSummary;
            Extension cached = lastExtension;
            if (cached != null
                    && cached.prefix().equals(prefix)
                    && cached.result().position().equals(endPosition)) {
                return cached.result();
            }
            SequencedMap<Position, byte[]> entries = new LinkedHashMap<>();
            EntryFragments fragments = new EntryFragments();
            readSuffix(log, prefix.position().index(), endPosition)
                    .forEach(raftEntry -> extractEntry(raftEntry, fragments, entries::put));
            LogSummary result = CommittedMetadata.extendSummary(prefix, entries, endPosition);
            lastExtension = new Extension(prefix, result);
            return result;
        }
    }

    /** Returns every controller entry after {@code appliedIndex} in the log that ends at {@code endPosition}. */
    private static List<LogEntryProto> readSuffix(RaftLogView log, long appliedIndex, Position endPosition)
            throws IOException {
        List<LogEntryProto> raftEntries = log.readEntries(appliedIndex + 1, endPosition.index());
        // Checked after the read, which a new snapshot can overlap.
        if (log.getSnapshotEntryIndex() > appliedIndex) {
            throw new IOException("The member is loading a snapshot, and has applied index " + appliedIndex);
        }
        if (!raftEntries.isEmpty() && raftEntries.getLast().getTerm() != endPosition.term()) {
            throw new IOException("The entry at " + endPosition + " was truncated");
        }
        return raftEntries;
    }

    /** {@code applied} describes the controller's state, so it has only committed entries. */
    void updateAppliedSummary(LogSummary applied) {
        appliedSummary = applied;
        updateSummary(applied);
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
    static void checkPeer(@Nullable LogSummary own, @Nullable LogSummary peerSummary) throws IOException {
        if (own != null && peerSummary != null && own.conflictsWith(peerSummary)) {
            throw new IOException("the logs have different histories: the receiver has " + own.describeHistory()
                    + ", and the sender " + peerSummary.describeHistory()
                    + ". Neither is overwritten; see docs/operations/controller-quorum.md");
        }
    }
}
