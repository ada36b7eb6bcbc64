package io.runflat.controller.admin;

import io.runflat.common.CodeProbes;
import io.runflat.control.log.MetadataWriter;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.Outcome;
import io.runflat.controller.broker.BrokerControl;
import io.runflat.controller.validation.RejectionException;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reserves the name of a deleted topic while a broker may still serve that topic, so that no client takes its records
 * for those of a successor. The response to the deletion waits for the same condition.
 *
 * <p>A leader needs no controller while its whole ISR follows it. So a deletion is in effect only once one member of
 * each ISR has applied it, has restarted or was unregistered, and the leader's evidence of that member has expired, as
 * has each lease that a controller granted before the deletion.
 */
public final class TopicTombstones {
    /** Exceeds the time for which a follower's response confirms a leadership. */
    static final long GRACE_PERIOD_MS = 1_500;

    private static final class Tombstone {
        private final MetadataRecord.TopicTombstone record;
        private final long version;
        private long ageMs;
        private long graceElapsedMs;

        Tombstone(MetadataRecord.TopicTombstone record, long version) {
            this.record = record;
            this.version = version;
        }
    }

    private final MetadataWriter writer;
    private final MetadataState state;
    private final BrokerControl brokers;

    /** By topic name, in ascending order of version. */
    private final Map<String, Tombstone> tombstones = new LinkedHashMap<>();

    public TopicTombstones(MetadataWriter writer, BrokerControl brokers) {
        this.writer = writer;
        this.state = writer.getState();
        this.brokers = brokers;
        state.getTombstones().forEach(this::trackTombstone);
    }

    /** Called after the topic's removal was written. */
    void addTombstone(TopicState topic) {
        List<List<Integer>> isrs = topic.getPartitions().stream()
                .map(PartitionInfo::isr)
                .filter(isr -> !isr.isEmpty())
                .map(isr -> isr.stream().sorted().toList())
                .distinct()
                .toList();
        MetadataRecord.TopicTombstone record = new MetadataRecord.TopicTombstone(topic.getName(), isrs);
        writer.writeRecord(record);
        trackTombstone(record);
    }

    private void trackTombstone(MetadataRecord.TopicTombstone record) {
        tombstones.put(record.name(), new Tombstone(record, writer.getWrittenVersion()));
    }

    /** Returns whether {@code name} is reserved, but will be released without any broker having to return. */
    public boolean isReleaseExpected(String name) {
        Tombstone tombstone = tombstones.get(name);
        return tombstone != null && findUnreachableIsr(tombstone) == null;
    }

    void checkNameIsReleased(String name) {
        Tombstone tombstone = tombstones.get(name);
        if (tombstone != null) {
            CodeProbes.recordHit("controller.topic_name_reserved");
            throw new RejectionException(ControllerError.BROKER_NOT_AVAILABLE, describeReservation(tombstone));
        }
    }

    /** The deletion is stored either way, but it succeeds only once no broker can serve the topic. */
    Outcome getDeletionOutcome(String name) {
        Tombstone tombstone = tombstones.get(name);
        return tombstone == null
                ? Outcome.SUCCESS
                : new Outcome(ControllerError.TIMED_OUT, describeReservation(tombstone));
    }

    private String describeReservation(Tombstone tombstone) {
        String name = tombstone.record.name();
        List<Integer> isr = findUnreachableIsr(tombstone);
        return isr == null
                ? "The brokers have not applied the deletion of topic " + name + " yet; try again"
                : "Brokers " + isr + " are unreachable and may still serve the deleted topic " + name
                        + "; its name is reserved until one of them is reconnected, restarted or unregistered";
    }

    /** Releases, without a grace period, each name whose deletion every broker has applied. */
    public void releaseAppliedNames() {
        if (tombstones.isEmpty()) {
            return;
        }
        long appliedVersion = state.getBrokers().stream()
                .mapToLong(broker -> getAppliedVersion(broker.id()))
                .min()
                .orElse(Long.MAX_VALUE);
        tombstones.values().stream()
                .takeWhile(tombstone -> tombstone.version <= appliedVersion)
                .toList()
                .forEach(this::removeTombstone);
    }

    public void advanceTime(long elapsedMs) {
        releaseAppliedNames();
        for (Tombstone tombstone : List.copyOf(tombstones.values())) {
            boolean applied = tombstone.record.isrs().stream().allMatch(isr -> isAppliedByAnyMember(tombstone, isr));
            tombstone.graceElapsedMs = applied ? tombstone.graceElapsedMs + elapsedMs : 0;
            tombstone.ageMs += elapsedMs;
            if (tombstone.graceElapsedMs >= GRACE_PERIOD_MS && !hasOutdatedLease(tombstone)) {
                removeTombstone(tombstone);
            }
        }
    }

    private boolean hasOutdatedLease(Tombstone tombstone) {
        return state.getBrokers().stream()
                .anyMatch(broker -> getAppliedVersion(broker.id()) < tombstone.version
                        && brokers.mayHoldLease(broker.id(), tombstone.ageMs));
    }

    private void removeTombstone(Tombstone tombstone) {
        tombstones.remove(tombstone.record.name());
        writer.writeRecord(new MetadataRecord.TombstoneRemoval(tombstone.record.name()));
    }

    private @Nullable List<Integer> findUnreachableIsr(Tombstone tombstone) {
        return tombstone.record.isrs().stream()
                .filter(isr -> !isAppliedByAnyMember(tombstone, isr)
                        && isr.stream().allMatch(id -> brokers.getSession(id).isExpired()))
                .findFirst()
                .orElse(null);
    }

    private boolean isAppliedByAnyMember(Tombstone tombstone, List<Integer> isr) {
        return isr.stream().anyMatch(brokerId -> getAppliedVersion(brokerId) >= tombstone.version);
    }

    /** A rejected probe is no proof that a broker has ended, because a firewall or a route can cause one. */
    private long getAppliedVersion(int brokerId) {
        return state.findBroker(brokerId) == null
                ? Long.MAX_VALUE
                : brokers.getSession(brokerId).getAppliedVersion();
    }
}
