package io.runflat.metadata;

/**
 * The levels of behavior that every node of a cluster supports. A node supports a cluster version if it speaks the
 * internal protocol of the same number.
 */
public final class ClusterVersion {
    /** The version of stored metadata that has no {@link MetadataRecord.ClusterVersionChange}. */
    public static final int INITIAL = 1;

    /** Adds the records, messages and rules of release 0.3.0, by which nodes act only on confirmed decisions. */
    public static final int CONFIRMED_DECISIONS = 3;

    /** The version of release 0.4.0. Each feature that it adds has a named level below. */
    public static final int LATEST = 4;

    /** An operator lists the brokers of an accepted loss of metadata, and chooses among divergent logs. */
    public static final int OPERATOR_CHOICES = 4;

    /** Adds the cluster time, by which records and committed offsets expire. */
    public static final int CLUSTER_TIME = 4;

    private ClusterVersion() {}
}
