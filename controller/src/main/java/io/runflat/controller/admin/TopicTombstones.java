package io.runflat.controller.admin;

import io.runflat.common.CodeProbes;
import io.runflat.common.TopicId;
import io.runflat.control.log.MetadataWriter;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.Outcome;
import io.runflat.controller.broker.BrokerControl;
import io.runflat.controller.validation.RejectionException;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.TopicState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reserves the name of a deleted topic while a broker may still serve that topic, so that no client takes its records
 * for those of a successor. The response to the deletion waits for the same condition. So that no write follows a
 * report of the topic as unknown, brokers list it without leaders meanwhile.
 */
public final class TopicTombstones {
    private record Tombstone(MetadataRecord.TopicTombstone record, ServingBarrier barrier) {}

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
        List<List<Integer>> isrs = new ArrayList<>(ServingBarrier.listDistinctIsrs(topic.getPartitions().stream()));
        if (topic.getPartitions().stream().anyMatch(partition -> partition.forcedElectionEpoch() >= 0)) {
            isrs.addAll(state.getReplacedIsrs().keySet());
        }
        MetadataRecord.TopicTombstone record = new MetadataRecord.TopicTombstone(
                topic.getName(), isrs, topic.getId(), topic.getPartitions().size());
        writer.writeRecord(record);
        trackTombstone(record);
    }

    private void trackTombstone(MetadataRecord.TopicTombstone record) {
        tombstones.put(
                record.name(),
                new Tombstone(record, new ServingBarrier(state, brokers, writer.getWrittenVersion(), record.isrs())));
    }

    /** Returns whether {@code name} is reserved, but will be released without any broker having to return. */
    public boolean isReleaseExpected(String name) {
        Tombstone tombstone = tombstones.get(name);
        return tombstone != null && tombstone.barrier.findUnreachableIsr() == null;
    }

    @Nullable
    String findReservedName(TopicId topicId) {
        return tombstones.values().stream()
                .filter(tombstone -> topicId.equals(tombstone.record.id()))
                .map(tombstone -> tombstone.record.name())
                .findFirst()
                .orElse(null);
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
        List<Integer> isr = tombstone.barrier.findUnreachableIsr();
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
        long appliedVersion = ServingBarrier.getVersionOfAllBrokers(state, brokers);
        tombstones.values().stream()
                .takeWhile(tombstone -> tombstone.barrier.getVersion() <= appliedVersion)
                .toList()
                .forEach(this::removeTombstone);
    }

    public void advanceTime(long elapsedMs) {
        releaseAppliedNames();
        for (Tombstone tombstone : List.copyOf(tombstones.values())) {
            tombstone.barrier.advanceTime(elapsedMs);
            if (tombstone.barrier.isComplete()) {
                removeTombstone(tombstone);
            }
        }
    }

    private void removeTombstone(Tombstone tombstone) {
        tombstones.remove(tombstone.record.name());
        writer.writeRecord(new MetadataRecord.TombstoneRemoval(tombstone.record.name()));
    }
}
