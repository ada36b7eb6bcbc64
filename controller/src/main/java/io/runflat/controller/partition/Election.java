package io.runflat.controller.partition;

import io.runflat.common.DirectoryId;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.ReportPositionsRequest.Reply;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.ReplicaCondition;
import io.runflat.metadata.TopicInfo;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.OffsetRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replies and the progress of the election of one recovering partition, in one leader epoch. */
final class Election {
    /** A wait is logged after this time, within which brokers that start together reply. */
    static final long WARNING_DELAY_MS = 5_000;

    /** The parts of a {@link Reply}, without its small objects: after a full restart, every replica can have one. */
    private record Report(
            long brokerEpoch,
            long directoryId,
            int epoch,
            long endOffset,
            long logStartOffset,
            boolean complete,
            @Nullable List<OffsetRange> missingRanges,
            long waitedMs,
            List<EpochMarker> markers,
            boolean wasInIsr,
            @Nullable LogPosition uploadedEnd) {
        DirectoryId getDirectoryId() {
            return new DirectoryId(directoryId);
        }

        LogPosition getPosition() {
            return new LogPosition(epoch, endOffset);
        }
    }

    final PartitionId partitionId;
    final int leaderEpoch;

    /** A metadata version that includes the start of this election. */
    final long metadataVersion;

    /** The time since the election first had enough intact replies, or -1. */
    long waitedMs = -1;

    /** The time since a {@link QuorumElection} first had a possible winner, or -1. */
    long decidableMs = -1;

    long searchedMs;

    /** The time of {@link RecoveryElections} up to which this election has counted its waits. */
    long advancedTimeMs;

    private final MetadataState state;
    private final PartitionControl partitions;
    private final Map<Integer, Report> reports = new TreeMap<>();

    /** Outlives their reports, because a second restart overwrites the frame. */
    private final List<Integer> brokersWithDiscardedFrame = new ArrayList<>();

    private final List<String> loggedWarnings = new ArrayList<>();

    Election(PartitionId partitionId, int leaderEpoch, MetadataState state, PartitionControl partitions) {
        this.partitionId = partitionId;
        this.leaderEpoch = leaderEpoch;
        this.metadataVersion = partitions.getWrittenVersion();
        this.state = state;
        this.partitions = partitions;
    }

    void addReply(int brokerId, long brokerEpoch, Reply reply) {
        reports.put(
                brokerId,
                new Report(
                        brokerEpoch,
                        reply.directoryId().value(),
                        reply.position().epoch(),
                        reply.position().offset(),
                        Objects.requireNonNullElse(reply.logStartOffset(), 0L),
                        !Boolean.TRUE.equals(reply.incomplete()),
                        reply.missingRanges(),
                        Objects.requireNonNullElse(reply.waitedMs(), 0L),
                        Objects.requireNonNullElse(reply.markers(), List.of()),
                        Boolean.TRUE.equals(reply.wasInIsr()),
                        reply.uploadedEnd()));
        if (Boolean.TRUE.equals(reply.discardedFrame()) && !hasDiscardedFrame(brokerId)) {
            brokersWithDiscardedFrame.add(brokerId);
        }
    }

    boolean hasReply(int brokerId) {
        return reports.containsKey(brokerId);
    }

    /** Requires a reply of {@code brokerId}. See {@link Reply#wasInIsr}. */
    boolean wasInIsr(int brokerId) {
        return Objects.requireNonNull(reports.get(brokerId)).wasInIsr();
    }

    /** Whether the winner of a forced election continues its log with the uploaded records. */
    boolean importsUploads(PartitionInfo partition) {
        return state.getClusterVersion() >= ClusterVersion.UPLOAD_IMPORT
                && !partition.isSearchingLogs()
                && state.getTopic(partitionId.topicId()).getConfig().isTiered();
    }

    /** Requires a reply of {@code brokerId}. See {@link Reply#uploadedEnd}. */
    @Nullable
    LogPosition findUploadedEnd(int brokerId) {
        return Objects.requireNonNull(reports.get(brokerId)).uploadedEnd();
    }

    boolean hasDiscardedFrame(int brokerId) {
        return brokersWithDiscardedFrame.contains(brokerId);
    }

    /** Returns true at the first call with {@code warning}. */
    boolean markWarningLogged(String warning) {
        return !loggedWarnings.contains(warning) && loggedWarnings.add(warning);
    }

    String getPartitionName() {
        return state.getTopic(partitionId.topicId()).getName() + "-" + partitionId.index();
    }

    /** A trim of the offsets topic depends on a snapshot, which {@code winner} may lack. */
    void adoptLogStart(PartitionChange change, List<Candidate> candidates, Candidate winner) {
        long startOffset = LogStartAdoption.findHighestStartOffset(candidates, winner);
        if (startOffset > winner.logStartOffset()
                && state.getClusterVersion() >= ClusterVersion.DELETED_PREFIXES
                && !state.getTopic(partitionId.topicId()).getName().equals(TopicInfo.OFFSETS_TOPIC_NAME)) {
            change.addDeletedPrefix(new LogPosition(winner.position().epoch(), startOffset));
        }
    }

    List<Integer> listAskedBrokers(PartitionInfo partition) {
        return partition.isSearchingLogs()
                ? Stream.concat(partition.replicas().stream(), reports.keySet().stream())
                        .distinct()
                        .toList()
                : partition.replicas();
    }

    /** Returns the replies of the replicas that are able to lead and are not stopping. */
    List<Candidate> collectCandidates(PartitionInfo partition) {
        return collectReplies(partition).stream()
                .filter(reply -> reply.condition().isBetterThan(ReplicaCondition.SHUTTING_DOWN))
                .toList();
    }

    /** A reply counts only while its incarnation is registered. */
    List<Candidate> collectReplies(PartitionInfo partition) {
        List<Candidate> candidates = new ArrayList<>();
        for (int brokerId : listAskedBrokers(partition)) {
            Report report = reports.get(brokerId);
            BrokerInfo broker = state.findBroker(brokerId);
            if (report != null && broker != null && report.brokerEpoch() == broker.epoch()) {
                ReplicaCondition condition = ReplicaCondition.evaluateReplica(broker, report.getDirectoryId());
                boolean intact = isIntact(partition, brokerId, report);
                candidates.add(new Candidate(
                        brokerId,
                        report.getDirectoryId(),
                        report.getPosition(),
                        report.logStartOffset(),
                        report.complete(),
                        intact,
                        condition,
                        report.missingRanges(),
                        report.waitedMs(),
                        report.markers(),
                        partition.isSearchingLogs() || (!intact && precedesCompletedSearch(partition, report))));
            }
        }
        return candidates;
    }

    /** See {@link LogSelection#findDivergentLogs}. */
    List<Candidate> findDivergentLogs(List<Candidate> candidates) {
        return state.getClusterVersion() < ClusterVersion.OPERATOR_CHOICES
                ? List.of()
                : new LogSelection(candidates).findDivergentLogs();
    }

    /** A lost decision may have deleted the log in its recorded directory, or admitted any other directory. */
    private static boolean isIntact(PartitionInfo partition, int brokerId, Report report) {
        return partition.isSearchingLogs()
                ? !report.getPosition().equals(LogPosition.EMPTY)
                : report.getDirectoryId().equals(partition.getDirectoryId(brokerId));
    }

    /**
     * The epoch of a search's winner exceeds that of every log by more than {@link PartitionChange#LOST_EPOCH_MARGIN}.
     */
    private boolean precedesCompletedSearch(PartitionInfo partition, Report report) {
        return partitions.hasAcceptedLoss()
                && partition.forcedElectionEpoch() - report.getPosition().epoch() > PartitionChange.LOST_EPOCH_MARGIN;
    }
}
