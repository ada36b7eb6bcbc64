package io.runflat.controller;

import io.runflat.common.Endpoint;
import io.runflat.control.log.MetadataLog;
import io.runflat.control.log.MetadataWriter;
import io.runflat.control.protocol.AlterVotersRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerServices;
import io.runflat.control.protocol.Outcome;
import io.runflat.controller.service.ControllerResponder;
import io.runflat.controller.validation.RejectionException;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord.VoterSet;
import io.runflat.metadata.MetadataState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds and removes controllers, one at a time. It commits an intent, changes the log's configuration once a start with
 * one old disk must find that intent, and commits the completion. A successor continues a pending change.
 * journal/decisions/voter-changes.md has the numbered rules.
 *
 * <p>A removal is rejected while the file of a remaining controller lists that controller and fewer than three
 * remaining voters, because it could form a new cluster with removed ones.
 */
final class VoterControl {
    private static final Logger LOG = LoggerFactory.getLogger(VoterControl.class);
    static final long CHANGE_TIMEOUT_MS = 15_000;
    private static final int MIN_VOTER_COUNT = 3;
    private static final int MAX_WAITING_REQUEST_COUNT = 100;
    private static final long UNKNOWN_INDEX = -1;

    private record WaitingRequest(AlterVotersRequest request, ControllerResponder responder) {}

    private final ControllerConfig config;
    private final MetadataWriter writer;
    private final MetadataState state;
    private final MetadataLog log;
    private final IntToLongFunction getDurableVersion;
    private final PendingResponses responses;
    private final List<WaitingRequest> waitingRequests = new ArrayList<>();

    /** At least the version of the pending intent. */
    private long intentVersion;

    /** At least the index of the pending intent, once that has committed. */
    private long intentIndex = UNKNOWN_INDEX;

    private long changeAgeMs;

    /** {@code getDurableVersion} returns the metadata version on the disks of a broker ID. */
    VoterControl(
            ControllerConfig config,
            MetadataWriter writer,
            MetadataLog log,
            IntToLongFunction getDurableVersion,
            PendingResponses responses) {
        this.config = config;
        this.writer = writer;
        this.state = writer.getState();
        this.log = log;
        this.getDurableVersion = getDurableVersion;
        this.responses = responses;
        intentVersion = writer.getCommittedVersion();
    }

    /** Returns the current voters, without one that a pending change adds. */
    SortedMap<Integer, Endpoint> getCurrentVoters() {
        VoterSet voters = getVoterSet();
        SortedMap<Integer, Endpoint> endpoints = voters.resolveEndpoints(config.voters());
        endpoints.keySet().retainAll(voters.current().keySet());
        return endpoints;
    }

    void alterVoters(AlterVotersRequest request, ControllerResponder responder) {
        WaitingRequest waiting = new WaitingRequest(request, responder);
        VoterSet voters = getVoterSet();
        Map<Integer, Endpoint> target = voters.target();
        try {
            if (waitingRequests.size() >= MAX_WAITING_REQUEST_COUNT) {
                responder.sendFailure(ControllerError.THROTTLING_QUOTA_EXCEEDED);
            } else if (target != null && isAppliedIn(target, request) && !isAppliedIn(voters.current(), request)) {
                waitingRequests.add(waiting);
            } else if (request.isRetry()
                    && isAppliedIn(voters.current(), request)
                    && (request.endpoint() != null || voters.removedIds().contains(request.voterId()))) {
                sendOutcome(waiting, Outcome.SUCCESS);
            } else {
                writeIntent(voters, validateChange(voters, request));
                waitingRequests.add(waiting);
            }
        } catch (RejectionException rejection) {
            sendOutcome(waiting, rejection.getOutcome());
        }
    }

    void advanceTime(long elapsedMs) {
        VoterSet voters = state.findVoterSet();
        if (voters == null || voters.target() == null) {
            return;
        }
        Map<Integer, Endpoint> target = voters.target();
        changeAgeMs += elapsedMs;
        Set<Integer> stableIds = log.findStableVoterIds();
        if (stableIds == null || writer.getCommittedVersion() < intentVersion) {
            return;
        }
        if (intentIndex == UNKNOWN_INDEX) {
            intentIndex = writer.getCommittedIndex();
        }
        String waitReason = findWaitReason(voters.current().keySet(), target.keySet());
        if (stableIds.equals(target.keySet())) {
            List<Integer> removedIds = Stream.concat(
                            voters.removedIds().stream(),
                            voters.current().keySet().stream().filter(id -> !target.containsKey(id)))
                    .toList();
            LOG.info("The voters are now {}", target);
            endChange(new VoterSet(target, null, removedIds), Outcome.SUCCESS);
        } else if (changeAgeMs >= CHANGE_TIMEOUT_MS) {
            String message = "The change to the voters " + target.keySet() + " was cancelled after " + CHANGE_TIMEOUT_MS
                    + " ms: "
                    + Objects.requireNonNullElse(waitReason, "not every controller of " + target + " has caught up");
            LOG.warn("{}", message);
            endChange(
                    new VoterSet(voters.current(), null, voters.removedIds()),
                    new Outcome(ControllerError.TIMED_OUT, message));
        } else if (waitReason == null) {
            log.changeVoters(writer.getTerm(), voters.current().keySet(), target.keySet());
        }
    }

    /** Called when the term ends. The successor may complete the change. */
    void failAll() {
        waitingRequests.forEach(waiting -> waiting.responder().sendFailure(ControllerError.TIMED_OUT));
        waitingRequests.clear();
    }

    private VoterSet getVoterSet() {
        VoterSet logged = state.findVoterSet();
        return logged != null ? logged : new VoterSet(new TreeMap<>(config.voters()), null, List.of());
    }

    private static boolean isAppliedIn(Map<Integer, Endpoint> voters, AlterVotersRequest request) {
        return Objects.equals(voters.get(request.voterId()), request.endpoint());
    }

    /** Returns the target set. Has rules 10 to 12 and 15. */
    private Map<Integer, Endpoint> validateChange(VoterSet voters, AlterVotersRequest request) {
        if (state.getClusterVersion() < ClusterVersion.VOTER_CHANGES) {
            throw createRejection("Voter changes need cluster version " + ClusterVersion.VOTER_CHANGES + ", but it is "
                    + state.getClusterVersion() + "; upgrade every node");
        }
        if (voters.target() != null) {
            throw createRejection("The change to the voters " + voters.target().keySet() + " is in progress");
        }
        SortedMap<Integer, Endpoint> target = getCurrentVoters();
        if (request.endpoint() != null) {
            validateAddition(voters, request.voterId(), request.endpoint());
            target.put(request.voterId(), request.endpoint());
        } else if (target.remove(request.voterId()) == null) {
            throw new RejectionException(
                    ControllerError.VOTER_NOT_FOUND,
                    "Controller " + request.voterId() + " is not among the voters " + target.keySet());
        }
        if (Math.min(voters.current().size(), target.size()) < MIN_VOTER_COUNT) {
            throw createRejection(
                    "A change needs at least " + MIN_VOTER_COUNT + " voters before and after it, but goes from "
                            + voters.current().size() + " to " + target.size());
        }
        List<Integer> unreachableIds =
                listStayingVotersBelow(0, voters.current().keySet(), target.keySet());
        if (!unreachableIds.isEmpty()) {
            throw createRejection(
                    "A change needs every staying voter, but controllers " + unreachableIds + " are unreachable");
        }
        if (request.endpoint() == null) {
            validateConfiguredVoters(target.keySet());
        }
        return target;
    }

    /** Removed controllers may be wiped, so two wiped voters must not complete a configured set. */
    private void validateConfiguredVoters(Set<Integer> targetIds) {
        List<Integer> outdatedIds = targetIds.stream()
                .filter(nodeId -> {
                    List<Integer> configuredIds = log.getConfiguredVoterIds(nodeId);
                    return configuredIds.contains(nodeId)
                            && configuredIds.stream()
                                            .filter(targetIds::contains)
                                            .count()
                                    < MIN_VOTER_COUNT;
                })
                .toList();
        if (!outdatedIds.isEmpty()) {
            throw createRejection("Controllers " + outdatedIds + " could form a new cluster with removed ones after a"
                    + " disk loss. First list the voters " + targetIds + " in their controller.quorum.voters;"
                    + " they reread it every second");
        }
    }

    private void validateAddition(VoterSet voters, int voterId, Endpoint endpoint) {
        if (voters.current().containsKey(voterId)) {
            throw new RejectionException(
                    ControllerError.DUPLICATE_VOTER, "Controller " + voterId + " is already a voter");
        }
        if (voters.removedIds().contains(voterId)) {
            throw createRejection("Controller " + voterId + " was removed, and its ID cannot be added again");
        }
        if (voterId < 0 || state.findBroker(voterId) != null) {
            throw createRejection("The voter ID " + voterId + " is negative or belongs to a broker");
        }
        if (getCurrentVoters().containsValue(endpoint)) {
            throw createRejection("Another voter has the address " + endpoint);
        }
    }

    private static RejectionException createRejection(String message) {
        return new RejectionException(ControllerError.INVALID_REQUEST, message);
    }

    private void writeIntent(VoterSet voters, Map<Integer, Endpoint> target) {
        LOG.info("Changing the voters from {} to {}", voters.current().keySet(), target.keySet());
        writer.writeRecord(new VoterSet(getCurrentVoters(), target, voters.removedIds()));
        intentVersion = writer.getWrittenVersion();
        intentIndex = UNKNOWN_INDEX;
        changeAgeMs = 0;
    }

    /** Returns null once rules 1 to 3 hold. */
    private @Nullable String findWaitReason(Set<Integer> currentIds, Set<Integer> targetIds) {
        List<Integer> laggingIds = listStayingVotersBelow(intentIndex, currentIds, targetIds);
        if (!laggingIds.isEmpty()) {
            return "controllers " + laggingIds + " have not stored it";
        }
        long witnessCount = state.getBrokers().stream()
                .filter(broker -> getDurableVersion.applyAsLong(broker.id()) >= intentVersion)
                .count();
        if (witnessCount == 0 || 2 * witnessCount < state.getBrokers().size()) {
            return "it needs half of the " + state.getBrokers().size() + " registered brokers, but " + witnessCount
                    + " have stored it";
        }
        return null;
    }

    private List<Integer> listStayingVotersBelow(long index, Set<Integer> currentIds, Set<Integer> targetIds) {
        List<Integer> followerIds = log.listFollowersAt(writer.getTerm(), index);
        return currentIds.stream()
                .filter(id -> targetIds.contains(id) && id != config.nodeId() && !followerIds.contains(id))
                .toList();
    }

    private void endChange(VoterSet result, Outcome outcome) {
        writer.writeRecord(result);
        waitingRequests.forEach(waiting -> sendOutcome(waiting, outcome));
        waitingRequests.clear();
    }

    private void sendOutcome(WaitingRequest waiting, Outcome outcome) {
        responses.sendAfterWitnessing(
                waiting.responder(),
                ControllerServices.getResponseCodec(waiting.request()).encode(outcome),
                /* wroteRecords= */ true);
    }
}
