package io.runflat.controller.raft;

import io.runflat.control.log.MetadataLog.Position;
import java.util.Collection;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;

/**
 * A configuration of Ratis, by node ID.
 *
 * @param oldIds empty unless the configuration is joint
 */
record VoterConfiguration(List<Integer> newIds, List<Integer> oldIds) {
    static VoterConfiguration fromRatis(RaftConfiguration configuration) {
        return new VoterConfiguration(
                toNodeIds(configuration.getCurrentPeers()), toNodeIds(configuration.getPreviousPeers()));
    }

    static VoterConfiguration fromProto(RaftConfigurationProto proto) {
        return new VoterConfiguration(parseNodeIds(proto.getPeersList()), parseNodeIds(proto.getOldPeersList()));
    }

    static List<RaftPeer> toPeers(Collection<Integer> nodeIds) {
        return nodeIds.stream()
                .map(id -> RaftPeer.newBuilder().setId(RatisIds.toPeerId(id)).build())
                .toList();
    }

    boolean isJoint() {
        return !oldIds.isEmpty();
    }

    /** Returns each set in which a quorum needs a majority. */
    List<List<Integer>> listIdSets() {
        return isJoint() ? List.of(newIds, oldIds) : List.of(newIds);
    }

    /** Returns an entry at the end of a snapshot, so that it overrides each entry that the snapshot covers. */
    LogEntryProto toEntry(Position covered) {
        RaftConfigurationProto.Builder proto = RaftConfigurationProto.newBuilder();
        toPeers(newIds).forEach(peer -> proto.addPeers(peer.getRaftPeerProto()));
        toPeers(oldIds).forEach(peer -> proto.addOldPeers(peer.getRaftPeerProto()));
        return LogEntryProto.newBuilder()
                .setTerm(covered.term())
                .setIndex(covered.index())
                .setConfigurationEntry(proto)
                .build();
    }

    private static List<Integer> toNodeIds(Collection<RaftPeer> peers) {
        return peers.stream()
                .map(peer -> RatisIds.toNodeId(peer.getId()))
                .sorted()
                .toList();
    }

    private static List<Integer> parseNodeIds(List<RaftPeerProto> peers) {
        return peers.stream()
                .map(peer -> RatisIds.toNodeId(peer.getId()))
                .sorted()
                .toList();
    }
}
