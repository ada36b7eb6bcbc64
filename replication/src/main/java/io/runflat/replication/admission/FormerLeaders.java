package io.runflat.replication.admission;

import static io.runflat.metadata.PartitionInfo.NO_BROKER;

import io.runflat.replication.protocol.ForwardingMessages.FormerLeader;
import java.util.ArrayList;
import java.util.List;

/**
 * The brokers from which a leader accepts forwarded batches of one partition, including itself. It flushes exactly
 * these. Each leader inherits the list from its predecessor, so a lost list refuses every earlier batch. Times are
 * monotonic.
 */
final class FormerLeaders {
    /** Twice the interval at which the clients refresh their metadata by default. */
    static final int RETENTION_MS = 600_000;

    /** The result of {@link #getMinEpoch} for a broker whose batches are all refused. */
    static final int NOT_LISTED = Integer.MAX_VALUE;

    /** Batches from {@code brokerId} need an ingress epoch of at least {@code minEpoch}. */
    private record Entry(int brokerId, int minEpoch, long expiryTimeMs) {}

    private final List<Entry> entries = new ArrayList<>(1);

    FormerLeaders(List<FormerLeader> inherited, long nowMs) {
        inherited.forEach(leader -> putEntry(leader.brokerId(), leader.minEpoch(), nowMs + leader.remainingMs()));
    }

    /** Stands for a list that a predecessor has not passed on. It lists no broker. */
    static List<FormerLeader> createLostList() {
        return List.of(new FormerLeader(NO_BROKER, Integer.MAX_VALUE - 1, RETENTION_MS));
    }

    /** Returns whether a recent leader may be missing, even one that never applied its election. */
    boolean followsLostList(long nowMs) {
        return getMinEpoch(NO_BROKER, nowMs) != NOT_LISTED;
    }

    void putEntry(int brokerId, int minEpoch, long expiryTimeMs) {
        entries.removeIf(entry -> entry.brokerId == brokerId);
        entries.add(new Entry(brokerId, minEpoch, expiryTimeMs));
    }

    int getMinEpoch(int brokerId, long nowMs) {
        for (Entry entry : entries) {
            if (entry.brokerId == brokerId && nowMs < entry.expiryTimeMs) {
                return entry.minEpoch;
            }
        }
        return NOT_LISTED;
    }

    /** Refuses the broker's batches below {@code epoch} from now on. */
    void fenceBroker(int brokerId, int epoch) {
        entries.replaceAll(entry -> entry.brokerId == brokerId && entry.minEpoch < epoch
                ? new Entry(brokerId, epoch, entry.expiryTimeMs)
                : entry);
    }

    /** Returns the brokers, except {@code receiverId}, that may still forward a batch below {@code epoch}. */
    List<Integer> listBrokersBelow(int epoch, int receiverId, long nowMs) {
        List<Integer> brokerIds = new ArrayList<>(0);
        for (Entry entry : entries) {
            if (entry.brokerId != receiverId && entry.minEpoch < epoch && nowMs < entry.expiryTimeMs) {
                brokerIds.add(entry.brokerId);
            }
        }
        return brokerIds;
    }

    List<FormerLeader> listEntries(long nowMs) {
        return entries.stream()
                .filter(entry -> nowMs < entry.expiryTimeMs)
                .map(entry -> new FormerLeader(
                        entry.brokerId, entry.minEpoch, (int) Math.min(RETENTION_MS, entry.expiryTimeMs - nowMs)))
                .toList();
    }
}
