package io.runflat.controller.broker;

import io.runflat.control.protocol.HealthReport;
import io.runflat.controller.partition.BrokerLink;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * Which of the brokers whose heartbeats arrive reach each other, and the controller with large messages. A link is
 * broken if either end says so.
 */
final class Connectivity {
    /**
     * Covers the replacement of a half-open connection. By then, every broker with the same fault reports a probe age.
     */
    private static final long CONTROLLER_PROBE_TIMEOUT_MS = 3_000;

    private final Map<Integer, Long> controllerProbeAgesMs = new HashMap<>();
    private final int brokerCount;
    private final Map<Integer, Set<Integer>> unreachablePeers = new HashMap<>();
    private final Set<Integer> connectedBrokers = new HashSet<>();

    Connectivity(SortedMap<Integer, HealthReport> reports) {
        brokerCount = reports.size();
        reports.forEach((brokerId, report) -> {
            if (report.controllerProbeAgeMs() != null) {
                controllerProbeAgesMs.put(brokerId, report.controllerProbeAgeMs());
            }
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

    List<BrokerLink> listBrokenLinks() {
        return unreachablePeers.entrySet().stream()
                .flatMap(entry -> entry.getValue().stream().map(peerId -> BrokerLink.create(entry.getKey(), peerId)))
                .distinct()
                .toList();
    }

    /**
     * Returns whether the broker's large messages do not reach this controller, while those of half of the brokers do.
     * If fewer do, the cause is the network or this controller.
     */
    boolean hasLostController(int brokerId) {
        return controllerProbeAgesMs.getOrDefault(brokerId, 0L) >= CONTROLLER_PROBE_TIMEOUT_MS
                && 2 * controllerProbeAgesMs.size() <= brokerCount;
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
