package io.runflat.controller.raft;

import io.runflat.control.log.MetadataLog.Position;
import io.runflat.controller.raft.PeerProtocol.Method;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the election timeout when the leader's process has ended. After a peer's connection closes, each follower asks
 * the other members for their status. If the leader's request fails, the one with the longest log starts an election
 * without a pre-vote. An unresponsive leader is left to the timeout. Belongs to the member's supervisor thread.
 */
final class LeaderLossDetector {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderLossDetector.class);

    private final QuorumConfig config;
    private final RaftServer.Division division;
    private final PeerClient client;
    private final Map<Integer, CompletableFuture<MemberStatus>> requests = new TreeMap<>();
    private int leaderId;
    private long term;
    private int voterCount;

    LeaderLossDetector(QuorumConfig config, RaftServer.Division division, PeerClient client) {
        this.config = config;
        this.division = division;
        this.client = client;
    }

    void requestStatuses() {
        RaftPeerId leader = division.getInfo().getLeaderId();
        List<Integer> voterIds =
                VoterConfiguration.fromRatis(division.getRaftConf()).newIds();
        if (requests.isEmpty()
                && leader != null
                && voterIds.contains(config.nodeId())
                && division.getInfo().isFollower()) {
            leaderId = RatisIds.toNodeId(leader);
            term = division.getInfo().getCurrentTerm();
            voterCount = voterIds.size();
            voterIds.stream()
                    .filter(id -> id != config.nodeId())
                    .forEach(peerId -> requests.put(peerId, client.requestStatus(peerId)));
        }
    }

    void checkStatuses() {
        if (requests.isEmpty() || !requests.values().stream().allMatch(Future::isDone)) {
            return;
        }
        Map<Integer, MemberStatus> statuses = new TreeMap<>();
        requests.forEach((peerId, request) -> {
            if (request.state() == Future.State.SUCCESS) {
                statuses.put(peerId, request.resultNow());
            }
        });
        requests.clear();
        TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
        if (lastEntry != null
                && division.getInfo().getCurrentTerm() == term
                && !statuses.containsKey(leaderId)
                && isSuccessor(config.nodeId(), term, Positions.fromTermIndex(lastEntry), statuses, voterCount)) {
            startElection(lastEntry);
        }
    }

    /**
     * Returns whether a majority is reachable in {@code term}, and {@code nodeId} has its longest log. The lowest ID
     * wins a tie, so that the votes do not split.
     */
    static boolean isSuccessor(
            int nodeId, long term, Position position, Map<Integer, MemberStatus> peerStatuses, int voterCount) {
        Map<Integer, Position> positions = new TreeMap<>(Map.of(nodeId, position));
        peerStatuses.forEach((peerId, status) -> positions.put(peerId, status.lastPosition()));
        Comparator<Map.Entry<Integer, Position>> order = Map.Entry.<Integer, Position>comparingByValue(Positions.ORDER)
                .thenComparing(Map.Entry.comparingByKey(Comparator.reverseOrder()));
        return positions.size() > voterCount / 2
                && peerStatuses.values().stream().allMatch(status -> status.term() == term)
                && positions.entrySet().stream().max(order).orElseThrow().getKey() == nodeId;
    }

    /** Ratis accepts this request only in the name of the leader. It takes a lock that a stalled disk can hold. */
    private void startElection(TermIndex lastEntry) {
        LOG.info("Starting an election: controller {}, which leads term {}, has disconnected", leaderId, term);
        StartLeaderElectionRequestProto request = StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(RatisIds.createRequestHeader(RatisIds.toPeerId(leaderId), division.getId()))
                .setLeaderLastEntry(lastEntry.toProto())
                .build();
        var _ = client.sendRequest(config.nodeId(), Method.START_ELECTION, request.toByteArray());
    }
}
