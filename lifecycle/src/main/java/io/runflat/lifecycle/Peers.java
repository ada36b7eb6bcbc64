package io.runflat.lifecycle;

import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * The brokers that one broker probes.
 *
 * @param leadsAlone whether it leads a partition that needs none of them
 */
record Peers(Set<Integer> brokerIds, boolean leadsAlone) {
    static final Peers NONE = new Peers(Set.of(), false);

    private static final int MIN_PEER_COUNT = 2;

    /**
     * Selects the brokers that share a partition with it and {@code contactedIds}, and if those are too few, the ones
     * with the next IDs.
     */
    static Peers findPeers(ClusterImage image, int brokerId, PeerCounts counts, Set<Integer> contactedIds) {
        Set<Integer> brokerIds = counts.listPeerIds();
        brokerIds.addAll(contactedIds);
        List<Integer> successors = image.brokers().values().stream()
                .filter(broker -> broker.id() != brokerId && !broker.fenced())
                .map(BrokerInfo::id)
                .sorted(Comparator.comparing(id -> id < brokerId))
                .toList();
        for (int index = 0; index < successors.size() && brokerIds.size() < MIN_PEER_COUNT; index++) {
            brokerIds.add(successors.get(index));
        }
        return new Peers(brokerIds, counts.leadsAlone());
    }
}
