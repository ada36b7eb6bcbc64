package io.runflat.controller.raft;

import io.runflat.common.Endpoint;
import io.runflat.control.log.MetadataLog.BrokerReport;
import io.runflat.control.log.MetadataLog.Position;
import io.runflat.controller.raft.MemberStatus.StorageState;
import io.runflat.metadata.MetadataRecord.VoterSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Derives upper bounds on the votes and acknowledgments that a starting member may have lost with an empty or old disk.
 * Thread-safe; does no I/O and reads no clock. The voter sets are those of the longest log among the responses, and
 * during a change the table must hold for both. The first row that matches decides:
 *
 * <pre>
 * members that response   condition                          bounds from         delay
 * all                   all are empty, none is damaged     statuses            none
 * all                   a majority is intact               statuses            none
 * some                  a majority are intact peers        statuses            FALLBACK_DELAY_MS
 * some                  a majority is intact               statuses, brokers   FALLBACK_DELAY_MS after the BrokerConfirmation
 * all                   at least one is intact             statuses, brokers   FALLBACK_DELAY_MS after the BrokerConfirmation
 * </pre>
 */
final class StartupGate {
    /** Outlasts elections that are in progress, and lets slow peers and brokers answer. */
    static final long FALLBACK_DELAY_MS = 3_000;

    static final long STATUS_EXPIRY_MS = 2_000;

    /** Skips the terms that an unreachable peer may have reached with this member's lost votes. */
    static final long TERM_MARGIN = 100;

    /**
     * @param term the member accepts no leader below this term and votes only above it
     * @param position the member supports no candidate, itself included, whose log ends below this position
     */
    record Bounds(long term, Position position) {}

    /** From the strongest to the weakest. */
    private enum Confirmation {
        ALL_MEMBERS,
        QUORUM_INTERSECTION,
        BROKER_POSITIONS,
        INSUFFICIENT
    }

    private record ReceivedStatus(MemberStatus status, long receiveTimeMs) {}

    private final int nodeId;
    private final VoterSet configuredVoters;
    private VoterSet voterSet;
    private final Map<Integer, ReceivedStatus> peerStatuses = new TreeMap<>();
    private long highestTerm;
    private Position highestAppliedPosition = Position.NONE;
    private final BrokerConfirmation brokerConfirmation = new BrokerConfirmation();
    private String missingConfirmation = "";
    private Confirmation confirmation = Confirmation.INSUFFICIENT;
    private long confirmationChangeTimeMs;
    private @Nullable Bounds bounds;

    /** {@code configuredVoters} apply while no response has a logged set. */
    StartupGate(int nodeId, Map<Integer, Endpoint> configuredVoters) {
        this.nodeId = nodeId;
        this.configuredVoters = new VoterSet(new TreeMap<>(configuredVoters), null, List.of());
        voterSet = this.configuredVoters;
    }

    /** Returns the sets that the last call of {@link #computeBounds} has used. */
    synchronized VoterSet getVoterSet() {
        return voterSet;
    }

    /** Returns whether a peer has applied the removal of this member. */
    synchronized boolean isRemoved() {
        return peerStatuses.values().stream()
                .map(ReceivedStatus::status)
                .filter(status -> status.appliedPosition().equals(status.lastPosition()))
                .map(StartupGate::findVoterSet)
                .anyMatch(voters -> voters != null && voters.removedIds().contains(nodeId));
    }

    /** {@code status} must answer a request that was sent after this member started. */
    synchronized void addPeerStatus(int peerId, MemberStatus status, long nowMs) {
        peerStatuses.put(peerId, new ReceivedStatus(status, nowMs));
        highestTerm = Math.max(highestTerm, status.term());
        highestAppliedPosition = Positions.getHigher(highestAppliedPosition, status.appliedPosition());
    }

    synchronized void addBrokerReport(BrokerReport report) {
        brokerConfirmation.addReport(report);
    }

    /**
     * Returns null until the evidence suffices. Afterwards the term stays fixed and the position can only decrease, for
     * example when the only peer with an uncommitted suffix stops answering.
     *
     * @param localStatus this member's status as recovered from its disk
     */
    synchronized @Nullable Bounds computeBounds(MemberStatus localStatus, long nowMs) {
        peerStatuses.values().removeIf(received -> nowMs - received.receiveTimeMs() >= STATUS_EXPIRY_MS);
        List<MemberStatus> statuses = new ArrayList<>(List.of(localStatus));
        peerStatuses.values().forEach(received -> statuses.add(received.status()));

        voterSet = Objects.requireNonNullElse(findVoterSet(findLongestLog(statuses)), configuredVoters);
        Confirmation currentConfirmation = classifyConfirmation(localStatus, statuses);
        if (currentConfirmation != confirmation) {
            confirmation = currentConfirmation;
            confirmationChangeTimeMs = nowMs;
        }
        boolean delayElapsed =
                confirmation == Confirmation.ALL_MEMBERS || nowMs - confirmationChangeTimeMs >= FALLBACK_DELAY_MS;
        if (confirmation != Confirmation.INSUFFICIENT && delayElapsed) {
            Bounds derived = deriveBounds(localStatus, statuses);
            bounds = bounds == null
                    ? derived
                    : new Bounds(bounds.term(), Positions.getLower(bounds.position(), derived.position()));
        }
        return bounds;
    }

    synchronized String describeConfirmation() {
        Map<Integer, MemberStatus> statuses = new TreeMap<>();
        peerStatuses.forEach((peerId, received) -> statuses.put(peerId, received.status()));
        return "answering peers " + statuses + ", bounds " + bounds
                + (confirmation == Confirmation.INSUFFICIENT ? ", waiting for " + missingConfirmation : "");
    }

    private Confirmation classifyConfirmation(MemberStatus localStatus, List<MemberStatus> statuses) {
        if (voterSet.listIdSets().stream().noneMatch(voterIds -> voterIds.contains(nodeId))) {
            missingConfirmation = "kafka-metadata-quorum add-controller, because the voters are "
                    + voterSet.current().keySet();
            return Confirmation.INSUFFICIENT;
        }
        return voterSet.listIdSets().stream()
                .map(voterIds -> classifySet(voterIds, localStatus, statuses))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    /** {@code statuses} includes non-members, whose logs count although their responses do not. */
    private Confirmation classifySet(Set<Integer> voterIds, MemberStatus localStatus, List<MemberStatus> statuses) {
        List<MemberStatus> memberStatuses = new ArrayList<>();
        voterIds.stream()
                .map(peerStatuses::get)
                .filter(Objects::nonNull)
                .forEach(received -> memberStatuses.add(received.status()));
        long intactPeerCount =
                memberStatuses.stream().filter(MemberStatus::isIntact).count();
        if (voterIds.contains(nodeId)) {
            memberStatuses.add(localStatus);
        }
        int majority = voterIds.size() / 2 + 1;
        boolean allResponded = memberStatuses.size() == voterIds.size();
        long intactCount =
                memberStatuses.stream().filter(MemberStatus::isIntact).count();
        if (allResponded && (intactCount >= majority || statuses.stream().allMatch(StartupGate::isEmpty))) {
            return Confirmation.ALL_MEMBERS;
        }
        // A set of two never changes, and each of its quorums has the peer.
        if (intactPeerCount >= (voterIds.size() == 2 ? 1 : majority)) {
            return Confirmation.QUORUM_INTERSECTION;
        }
        boolean logMaySurvive = intactCount >= majority
                || (allResponded && memberStatuses.stream().anyMatch(StartupGate::hasIntactLog));
        String missing = logMaySurvive
                ? brokerConfirmation.findMissingConfirmation(findLongestLog(statuses))
                : "more controllers with an intact log of this history";
        if (missing == null) {
            return Confirmation.BROKER_POSITIONS;
        }
        missingConfirmation =
                logMaySurvive && !allResponded ? "the other controllers, or else for " + missing : missing;
        return Confirmation.INSUFFICIENT;
    }

    private Bounds deriveBounds(MemberStatus localStatus, List<MemberStatus> statuses) {
        long term = Math.max(highestTerm, localStatus.term());
        Position position =
                statuses.stream().map(MemberStatus::lastPosition).reduce(highestAppliedPosition, Positions::getHigher);
        if (confirmation == Confirmation.BROKER_POSITIONS) {
            Position highestBrokerPosition = brokerConfirmation.getHighestPosition(findLongestLog(statuses));
            return new Bounds(
                    Math.max(term, highestBrokerPosition.term()) + TERM_MARGIN,
                    Positions.getHigher(position, highestBrokerPosition));
        }
        return new Bounds(term, position);
    }

    /** Among equal logs, prefers one of a release that sends a summary. */
    private static MemberStatus findLongestLog(List<MemberStatus> statuses) {
        return Collections.max(
                statuses,
                Comparator.comparing(MemberStatus::lastPosition, Positions.ORDER)
                        .thenComparing(status -> status.summary() != null));
    }

    private static @Nullable VoterSet findVoterSet(MemberStatus status) {
        return status.summary() == null ? null : status.summary().voterSet();
    }

    private static boolean isEmpty(MemberStatus status) {
        return status.storageState() != StorageState.DAMAGED
                && status.lastPosition().equals(Position.NONE);
    }

    private static boolean hasIntactLog(MemberStatus status) {
        return status.isIntact() && !isEmpty(status);
    }
}
