package io.runflat.controller.broker;

import io.runflat.controller.protocol.HealthReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/** Which of the brokers that reach the controller reach each other. A link is broken if either end says so. */
final class Connectivity {
    private final Map<Integer, Set<Integer>> unreachablePeers = new HashMap<>();
    private final Set<Integer> connectedBrokers = new HashSet<>();

    Connectivity(SortedMap<Integer, HealthReport> reports) {
        reports.forEach((brokerId, report) -> {
            for (HealthReport.Peer peer : report.peers()) {
                if (peer.unreachable() && reports.containsKey(peer.brokerId())) {
                    unreachablePeers
                            .computeIfAbsent(brokerId, _ -> new HashSet<>())
                            .add(peer.brokerId());
                    unreachablePeers
                            .computeIfAbsent(peer.brokerId(), _ -> new HashSet<>())
                            .add(brokerId);
                }
            }
        });
        reports.forEach((brokerId, report) -> {
            for (HealthReport.Peer peer : report.peers()) {
                if (reports.containsKey(peer.brokerId())
                        && !unreachablePeers.getOrDefault(brokerId, Set.of()).contains(peer.brokerId())) {
                    connectedBrokers.add(brokerId);
                    connectedBrokers.add(peer.brokerId());
                }
            }
        });
    }

    /**
     * Returns the peers that the broker does not reach, but that reach some other broker and so could work without it.
     * Leaves out those that {@code isExcluded} accepts.
     */
    SortedSet<Integer> findLostPeers(int brokerId, IntPredicate isExcluded) {
        SortedSet<Integer> peers = new TreeSet<>(unreachablePeers.getOrDefault(brokerId, Set.of()));
        peers.removeIf(peerId -> isExcluded.test(peerId) || !connectedBrokers.contains(peerId));
        return peers;
    }
}
