package io.runflat.metadata;

import io.runflat.common.Release;

/**
 * The levels of behavior that every node of a cluster supports. Each node states its highest one in the handshake.
 *
 * <p>A node must work with those of the previous release. Optional fields may be appended to a metadata record, since
 * an older reader skips them. The format version of entries and snapshots is the cluster version, so a new record type
 * or enum constant is written only once all nodes are upgraded. A node applies no part of a newer format: a controller
 * exits, and a broker keeps its last metadata and logs the reason.
 */
public final class ClusterVersion {
    /** The version of stored metadata that has no {@link MetadataRecord.ClusterVersionChange}. */
    public static final int INITIAL = 1;

    /** The version of release 0.3.0. A controller raises a lower stored one before its first decision. */
    public static final int OLDEST_SUPPORTED = 3;

    /** The version of release 0.5.0. Each feature that it or release 0.4.0 adds has a named level below. */
    public static final int LATEST = Release.MAX_CLUSTER_VERSION;

    /** An operator lists the brokers of an accepted loss of metadata, and chooses among divergent logs. */
    public static final int OPERATOR_CHOICES = 4;

    /** Adds the cluster time, by which records and committed offsets expire. */
    public static final int CLUSTER_TIME = 4;

    /** The metadata keeps each deletion of a bootstrap user. */
    public static final int BOOTSTRAP_USERS = 4;

    /** A decision takes effect only once a quorum that restarts with an old disk would notice its loss. */
    public static final int WITNESSED_DECISIONS = 4;

    /** A topic's creation records the next producer ID. */
    public static final int PRODUCER_ID_BOUND = 4;

    /** DeleteRecords stores its offset in {@link PartitionInfo#deletedPrefixes}. */
    public static final int DELETED_PREFIXES = 4;

    /** Adds the topic setting {@code commit.rule} and {@link CommitRule#QUORUM}. */
    public static final int QUORUM_COMMIT = 4;

    /** The metadata keeps each ISR that a forced election has replaced, until it can no longer serve. */
    public static final int REPLACED_ISRS = 4;

    /** A new leader delays its first commit until the high watermark leases of its predecessors have ended. */
    public static final int HIGH_WATERMARK_LEASE = 4;

    /** The offsets topic may hold groups of the consumer group protocol, and the metadata their settings. */
    public static final int CONSUMER_PROTOCOL = 4;

    /** The offsets topic records for how long restored members have sent no request. */
    public static final int MEMBER_SILENCE = 4;

    /** The shards of a follower share one socket for the live replication from a leader. */
    public static final int MULTIPLEXED_REPLICATION = 4;

    /** A cluster may have 500,000 partitions, whose entries exceed what a controller of release 0.3.0 can write. */
    public static final int LARGE_CLUSTERS = 4;

    /** Logs may hold transactions, and the offsets topic their coordinators' state. */
    public static final int TRANSACTIONS = 4;

    /** Topics may be tiered, and the metadata holds a {@link RemoteStorageState}. */
    public static final int TIERED_STORAGE = 4;

    /** The default retention and the connection limits are dynamic settings. */
    public static final int DYNAMIC_LIMITS = 4;

    /** Adds the quota {@code request_percentage}. */
    public static final int REQUEST_QUOTAS = 4;

    /** Brokers report their load, and the metadata has {@link Placements}. */
    public static final int BALANCING = 4;

    /** Every broker reports its activity, so one that does not is unreachable. */
    public static final int ACTIVITY_REPORTS = 4;

    /** The metadata may hold a {@link MetadataRecord.VoterSet}, which replaces the configured voters. */
    public static final int VOTER_CHANGES = 4;

    /** Adds the topic setting {@code deletion.protection.enable}, and the error of {@code delete.topic.enable}. */
    public static final int DELETION_PROTECTION = 4;

    /** A leader may extend the timeout of a handover while its target reads a backlog. */
    public static final int HANDOVER_EXTENSIONS = 5;

    /** The offsets topic records that a coordinator has skipped changes of its transactional IDs. */
    public static final int INVALIDATED_PRODUCERS = 5;

    /** Forced elections and recreations of topics record {@link MetadataRecord.ProducerIdBounds}. */
    public static final int PRODUCER_ID_BOUNDS = 5;

    /** The winner of a forced election continues a tiered log with its uploaded records. */
    public static final int UPLOAD_IMPORT = 5;

    /** A substitute may join the ISR beside a leader of its slot, and commits count slots. */
    public static final int LEADER_SUBSTITUTES = 5;

    private ClusterVersion() {}
}
