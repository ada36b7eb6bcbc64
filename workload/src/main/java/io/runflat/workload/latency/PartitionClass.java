package io.runflat.workload.latency;

import java.util.Collection;
import java.util.Collections;
import java.util.List;

/** A partition's relation to the faulty brokers, as assigned before the fault began. */
public enum PartitionClass {
    LEADS("led by the faulty broker"),
    FOLLOWS("followed by it"),
    NOT_HELD("not on it"),
    /** For a window that names no broker. */
    ALL("all");

    public record Assignment(int leaderId, List<Integer> replicaIds, List<Integer> isrIds) {}

    private final String description;

    PartitionClass(String description) {
        this.description = description;
    }

    public String getDescription() {
        return description;
    }

    static PartitionClass classifyPartition(Assignment assignment, Collection<Integer> faultyBrokerIds) {
        if (faultyBrokerIds.isEmpty()) {
            return ALL;
        }
        if (faultyBrokerIds.contains(assignment.leaderId())) {
            return LEADS;
        }
        return Collections.disjoint(assignment.replicaIds(), faultyBrokerIds) ? NOT_HELD : FOLLOWS;
    }
}
