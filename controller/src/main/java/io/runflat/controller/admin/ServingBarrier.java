package io.runflat.controller.admin;

import io.runflat.controller.broker.BrokerControl;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.ServingSets;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when no broker can serve a set of partitions with metadata older than {@code version}.
 *
 * <p>A leader needs no controller while one of its {@link ServingSets} follows it, each of which counts as an ISR here.
 * So a decision is in effect only once one member of each ISR has applied it, has restarted or was unregistered, and
 * the leader's confirmation by that member has expired, as has each lease that a controller granted before the
 * decision.
 */
final class ServingBarrier {
    /** Exceeds the time for which a follower's response confirms a leadership. */
    static final long GRACE_PERIOD_MS = 1_500;

    private final MetadataState state;
    private final BrokerControl brokers;
    private final long version;
    private final List<List<Integer>> isrs;
    private long ageMs;
    private long graceElapsedMs;

    ServingBarrier(MetadataState state, BrokerControl brokers, long version, List<List<Integer>> isrs) {
        this.state = state;
        this.brokers = brokers;
        this.version = version;
        this.isrs = isrs;
    }

    static List<List<Integer>> listDistinctIsrs(Stream<PartitionInfo> partitions) {
        return partitions
                .flatMap(ServingSets::listSets)
                .filter(isr -> !isr.isEmpty())
                .map(isr -> isr.stream().sorted().toList())
                .distinct()
                .toList();
    }

    /** Returns the highest version that every registered broker has applied, the fenced ones included. */
    static long getVersionOfAllBrokers(MetadataState state, BrokerControl brokers) {
        return state.getBrokers().stream()
                .mapToLong(broker -> brokers.getSession(broker.id()).getAppliedVersion())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    long getVersion() {
        return version;
    }

    void advanceTime(long elapsedMs) {
        graceElapsedMs = isrs.stream().allMatch(this::isAppliedByAnyMember) ? graceElapsedMs + elapsedMs : 0;
        ageMs += elapsedMs;
    }

    boolean isComplete() {
        return graceElapsedMs >= GRACE_PERIOD_MS
                && state.getBrokers().stream()
                        .noneMatch(broker ->
                                getAppliedVersion(broker.id()) < version && brokers.mayHoldLease(broker.id(), ageMs));
    }

    /** Returns an ISR of which one member must return before this barrier can complete. */
    @Nullable
    List<Integer> findUnreachableIsr() {
        return isrs.stream()
                .filter(isr -> !isAppliedByAnyMember(isr)
                        && isr.stream().allMatch(id -> brokers.getSession(id).isExpired()))
                .findFirst()
                .orElse(null);
    }

    private boolean isAppliedByAnyMember(List<Integer> isr) {
        return isr.stream().anyMatch(brokerId -> getAppliedVersion(brokerId) >= version);
    }

    /** A refused connection is no proof that a broker has ended, because a firewall or a route can cause one. */
    private long getAppliedVersion(int brokerId) {
        return state.findBroker(brokerId) == null
                ? Long.MAX_VALUE
                : brokers.getSession(brokerId).getAppliedVersion();
    }
}
