package io.runflat.simulator.cluster;

import java.util.Arrays;
import java.util.Collections;
import java.util.random.RandomGenerator;

/** Selects the faults of a run, and with them the promises that hold in addition to P1 to P6. */
public enum Scenario {
    /** A random subset of all fault types, which overlap. */
    MIXED(10),
    /** Like {@link #MIXED}, and franz-go producers restart their sequences without a new producer epoch. */
    SEQUENCE_RESTARTS(1),
    /** Like {@link #MIXED}, with a short {@code retention.ms}, arbitrary timestamps, clock jumps and power losses. */
    TIME_RETENTION(2),
    /** Like {@link #MIXED}, with restarts and isolation, while the retention limits and the cleanup policy change. */
    RETENTION_CHANGES(2),
    /** One slow disk or planned leader change at a time. Producers without idempotence keep their order. */
    HANDOVERS(2),
    /**
     * One disk stalls or is throttled for 16 to 36 s, under a load that outlasts its memory. No leader moves, no client
     * waits 5 s, and all producers keep their order.
     */
    SLOW_DISK(1),
    /** Like {@link #MIXED}, with the load of {@link #SLOW_DISK} and one disk that is slow throughout. */
    SLOW_DISK_FAULTS(1),
    /** One broker is cut off from the controllers only. No client waits for more than 5 s. */
    CONTROLLER_ISOLATION(1),
    /** The network of one broker is slow, or that of all. Only an outlier is demoted, within 5 s. */
    SLOW_NETWORK(1),
    /** Like {@link #MIXED} without lost data, and then one broker or disk never returns. Runs only on request. */
    PERMANENT_LOSS(0),
    /** Like {@link #MIXED} without lost data, and with one accepted loss of metadata. Runs only on request. */
    METADATA_LOSS(0),
    /** Like {@link #MIXED}, with a further topic for transactions. Runs only on request. */
    TRANSACTIONS(0),
    /** Like {@link #SLOW_DISK_FAULTS}, with a further topic for transactions. Runs only on request. */
    SLOW_DISK_TRANSACTIONS(0),
    /** Like {@link #MIXED}, and brokers forget producers that are idle for 50 ms to 2 s. Runs only on request. */
    PRODUCER_EXPIRY(0),
    /**
     * Like {@link #MIXED} without lost data, while records are deleted and outdated replicas win forced elections. Only
     * the promises about deletions hold. Runs only on request.
     */
    FORCED_ELECTIONS(0),
    /**
     * Like {@link #MIXED}, while the balancer reacts to any load within a second, and an operator drains, rebalances
     * and changes directories. Runs only on request.
     */
    BALANCING(0),
    /**
     * Like {@link #BALANCING} without what prevents a move for load: an operator's requests, producers without
     * idempotence, fixed leaders and too few partitions. Runs only on request.
     */
    LOAD_BALANCING(0),
    /**
     * One topic fills small volumes, because of an open transaction, an outage of the store, a slow disk or its
     * retention. Reads continue, transactions end, the space returns, and a backlog stops no other topic. Runs only on
     * request.
     */
    DISK_SPACE(0);

    private final int weight;

    Scenario(int weight) {
        this.weight = weight;
    }

    static Scenario drawScenario(RandomGenerator random) {
        return Randomness.pickElement(
                random,
                Arrays.stream(values())
                        .flatMap(scenario -> Collections.nCopies(scenario.weight, scenario).stream())
                        .toList());
    }

    /** Such a run has one fault at a time, starting from a healthy cluster, and its clients have default timeouts. */
    public boolean hasSingleFaults() {
        return this == HANDOVERS
                || this == CONTROLLER_ISOLATION
                || this == SLOW_NETWORK
                || this == SLOW_DISK
                || this == DISK_SPACE;
    }

    public boolean hasLastingSlowDisk() {
        return this == SLOW_DISK || hasSlowDiskAndFaults();
    }

    public boolean hasSlowDiskAndFaults() {
        return this == SLOW_DISK_FAULTS || this == SLOW_DISK_TRANSACTIONS;
    }

    public boolean hasTransactions() {
        return this == TRANSACTIONS || this == SLOW_DISK_TRANSACTIONS;
    }

    /** Returns whether producers without idempotence keep their order through their retries. */
    public boolean keepsRetryOrder() {
        return this == HANDOVERS || this == SLOW_DISK;
    }

    public boolean hasEagerBalancer() {
        return this == BALANCING || this == LOAD_BALANCING;
    }
}
