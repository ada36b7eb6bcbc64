package io.runflat.placement;

import io.runflat.metadata.BrokerInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Orders all registered brokers in a ring that spreads each rack evenly. A broker's replication peers are its nearest
 * neighbours. The ring depends only on IDs and racks, so all topics use the same peers.
 */
final class BrokerRing {
    private final List<BrokerInfo> brokers;
    private final int[] rackIndexes;
    private final int rackCount;

    BrokerRing(List<BrokerInfo> registered) {
        Map<String, List<BrokerInfo>> racks = new TreeMap<>();
        for (BrokerInfo broker : registered) {
            // A broker without a rack is a failure domain of its own.
            String key = broker.rack() == null ? "broker %010d".formatted(broker.id()) : "rack " + broker.rack();
            racks.computeIfAbsent(key, _ -> new ArrayList<>()).add(broker);
        }
        record Slot(BrokerInfo broker, int rackIndex, double fraction) {}
        List<Slot> slots = new ArrayList<>();
        int rackIndex = 0;
        for (List<BrokerInfo> members : racks.values()) {
            for (int index = 0; index < members.size(); index++) {
                slots.add(new Slot(members.get(index), rackIndex, (index + 0.5) / members.size()));
            }
            rackIndex++;
        }
        slots.sort(Comparator.comparingDouble(Slot::fraction));
        this.brokers = slots.stream().map(Slot::broker).toList();
        this.rackIndexes = slots.stream().mapToInt(Slot::rackIndex).toArray();
        this.rackCount = racks.size();
    }

    /** In ring order. The other methods identify a broker by its index in this list. */
    List<BrokerInfo> getBrokers() {
        return brokers;
    }

    boolean haveSameRack(int first, int second) {
        return rackIndexes[first] == rackIndexes[second];
    }

    /**
     * Returns the symmetric relation that gives each broker about {@code width} peers, half on each side. Brokers of
     * the same rack are skipped when there are enough racks for all replicas of a partition.
     */
    BitSet[] computePeers(int width, int replicationFactor) {
        int size = brokers.size();
        int peersPerSide = Math.max(Math.ceilDiv(width, 2), replicationFactor - 1);
        BitSet[] peers = new BitSet[size];
        Arrays.setAll(peers, _ -> new BitSet(size));
        for (int index = 0; index < size; index++) {
            int peerCount = 0;
            for (int distance = 1; distance < size && peerCount < peersPerSide; distance++) {
                int other = (index + distance) % size;
                if (rackCount < replicationFactor || !haveSameRack(index, other)) {
                    peers[index].set(other);
                    peers[other].set(index);
                    peerCount++;
                }
            }
        }
        return peers;
    }
}
