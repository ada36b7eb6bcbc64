package io.runflat.metadata;

import io.runflat.common.DirectoryId;
import io.runflat.common.Endpoint;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.common.WireTag;
import io.runflat.common.codec.EncodedBy;
import io.runflat.metadata.security.Acl;
import io.runflat.metadata.security.QuotaKey;
import io.runflat.metadata.security.ScramCredential;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One change of the metadata. A record carries the whole new value, so applying it involves no decision, and a snapshot
 * is a list of records. A new kind of metadata is a new record with the next tag.
 */
public sealed interface MetadataRecord {
    /**
     * The first record of a cluster.
     *
     * @param clusterVersion at the formation; null if a release before 0.4.0 wrote this record
     */
    @WireTag(1)
    record Formation(
            long formationId, String clusterId, @Nullable Integer clusterVersion) implements MetadataRecord {
        public Formation(long formationId, String clusterId) {
            this(formationId, clusterId, null);
        }
    }

    /**
     * Adds or replaces a broker.
     *
     * @param retiredDirectories directories of earlier registrations, newest first, kept for their witnesses
     * @param heapBytes null if the broker or the controller that registered it is of an earlier release
     * @param topicDefaults the broker's {@link TopicDefaults#settings}; null in the same cases
     */
    @WireTag(2)
    record Broker(
            BrokerInfo info,
            long incarnationId,
            List<BrokerInfo.Directory> retiredDirectories,
            @Nullable Long heapBytes,
            @Nullable Map<String, String> topicDefaults)
            implements MetadataRecord {
        public Broker(BrokerInfo info, long incarnationId, List<BrokerInfo.Directory> retiredDirectories) {
            this(info, incarnationId, retiredDirectories, null, null);
        }
    }

    /**
     * Adds a topic without partitions, or replaces its configuration.
     *
     * @param creation null if the topic was created below cluster version 3
     */
    @WireTag(3)
    record Topic(
            TopicId id,
            String name,
            TopicConfig config,
            @Nullable TopicCreation creation) implements MetadataRecord {}

    /** Replaces a partition, or adds the one with the next index. */
    @WireTag(4)
    @EncodedBy(PartitionCodec.class)
    record Partition(PartitionId id, PartitionInfo info) implements MetadataRecord {}

    @WireTag(5)
    record TopicRemoval(TopicId id) implements MetadataRecord {}

    /**
     * The leader epoch of new partitions. It is above every leader epoch of every deleted topic.
     *
     * @param deletedTopicName a name to record until a topic reuses it, or newer names evict it. Since cluster version
     *     3
     */
    @WireTag(6)
    record InitialLeaderEpoch(int leaderEpoch, @Nullable String deletedTopicName) implements MetadataRecord {
        public InitialLeaderEpoch(int leaderEpoch) {
            this(leaderEpoch, null);
        }
    }

    /** The lowest producer ID that was never allocated. */
    @WireTag(7)
    record NextProducerId(long producerId) implements MetadataRecord {}

    /**
     * The {@link NextProducerId} at the events that remove producer state, or 0 if none is recorded. A producer with a
     * later ID has lost no state in them. Since {@link ClusterVersion#PRODUCER_ID_BOUNDS}.
     *
     * @param forcedElectionId at the last forced election or log search of any partition
     * @param minNewId at the last of those, or at a later recreation of a topic. Brokers replace their lower IDs
     */
    @WireTag(91)
    record ProducerIdBounds(long forcedElectionId, long minNewId) implements MetadataRecord {
        public static final ProducerIdBounds NONE = new ProducerIdBounds(0, 0);
    }

    /** Replaces the settings of a group. Since cluster version 4. */
    @WireTag(87)
    record GroupConfig(String groupId, Map<String, String> values) implements MetadataRecord {}

    /** Replaces the dynamic settings of a broker or of {@link BrokerOverrides#CLUSTER_DEFAULT}. */
    @WireTag(8)
    record BrokerConfig(int brokerId, Map<String, String> values) implements MetadataRecord {}

    /**
     * Replaces the partitions of a topic whose replicas an operator has chosen, so that only a drain moves them.
     * Requires {@link ClusterVersion#BALANCING}.
     *
     * @param bitmap their indexes, in the format of {@link BitSet#toLongArray}
     */
    @WireTag(75)
    record PinnedPartitions(TopicId topicId, List<Long> bitmap) implements MetadataRecord {
        public static PinnedPartitions create(TopicId topicId, BitSet indexes) {
            return new PinnedPartitions(
                    topicId, Arrays.stream(indexes.toLongArray()).boxed().toList());
        }
    }

    /**
     * Names the directory in which a broker creates its replica. Requires {@link ClusterVersion#BALANCING}.
     *
     * @param requested whether an operator has asked for it, so that an existing replica must move there
     * @param relocation present from the start of the reassignment that removes the existing replica until the start of
     *     the one that adds it again
     * @param replicationFactor the replica count that the controller restores before it removes this record
     * @param restoredReplicas the assignment before a requested relocation, once the replica's return from a temporary
     *     broker has started
     */
    @WireTag(76)
    record DirectoryTarget(
            PartitionId partitionId,
            int brokerId,
            DirectoryId directoryId,
            boolean requested,
            @Nullable Relocation relocation,
            int replicationFactor,
            @Nullable List<Integer> restoredReplicas)
            implements MetadataRecord {
        /**
         * @param replicaIndex the broker's position among the replicas
         * @param temporaryBrokerId the broker that has this position meanwhile, or {@link PartitionInfo#NO_BROKER}
         */
        public record Relocation(int replicaIndex, int temporaryBrokerId) {}

        public DirectoryTarget withRelocation(@Nullable Relocation newRelocation) {
            return new DirectoryTarget(
                    partitionId, brokerId, directoryId, requested, newRelocation, replicationFactor, restoredReplicas);
        }

        public DirectoryTarget withRestoredReplicas(List<Integer> brokerIds) {
            return new DirectoryTarget(
                    partitionId, brokerId, directoryId, requested, relocation, replicationFactor, brokerIds);
        }
    }

    @WireTag(77)
    record DirectoryTargetRemoval(PartitionId partitionId, int brokerId) implements MetadataRecord {}

    /** Removes a broker that has no replica, with its dynamic settings. */
    @WireTag(9)
    record BrokerRemoval(int brokerId) implements MetadataRecord {}

    /**
     * Reserves the name of a deleted topic until no broker can serve that topic any more.
     *
     * @param isrs the distinct ISRs of its partitions at the deletion
     * @param id null, like {@code partitionCount}, if release 0.3.0 wrote this record. Brokers then do not list the
     *     topic
     */
    @WireTag(10)
    record TopicTombstone(
            String name,
            List<List<Integer>> isrs,
            @Nullable TopicId id,
            @Nullable Integer partitionCount) implements MetadataRecord {
        private static final PartitionInfo LISTED_PARTITION = new PartitionInfo(
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                PartitionInfo.NO_BROKER,
                /* leaderEpoch= */ -1,
                0,
                0,
                0,
                PartitionInfo.NO_BROKER,
                /* recovering= */ false,
                -1,
                List.of());

        /**
         * Returns the topic with the default configuration, and partitions without replicas, leader and leader epoch.
         */
        public @Nullable TopicInfo createListedTopic() {
            return id == null || partitionCount == null
                    ? null
                    : new TopicInfo(
                            id, name, TopicConfig.DEFAULT, Collections.nCopies(partitionCount, LISTED_PARTITION));
        }
    }

    @WireTag(11)
    record TombstoneRemoval(String name) implements MetadataRecord {}

    /**
     * Brokers that may still serve a partition as its ISR, although a forced election has replaced them. Requires
     * {@link ClusterVersion#REPLACED_ISRS}.
     *
     * @param brokerIds in ascending order
     * @param version of the metadata that replaced them
     */
    @WireTag(85)
    record ReplacedIsr(List<Integer> brokerIds, long version) implements MetadataRecord {}

    @WireTag(86)
    record ReplacedIsrRemoval(List<Integer> brokerIds) implements MetadataRecord {}

    /** Raises the {@link ClusterVersion}. A cluster without this record has the initial one. */
    @WireTag(12)
    record ClusterVersionChange(int clusterVersion) implements MetadataRecord {}

    /**
     * Replaces the brokers that an operator has listed for an accepted loss of metadata, and that have not registered
     * since. Needs {@link ClusterVersion#OPERATOR_CHOICES}.
     */
    @WireTag(55)
    record ExpectedBrokers(List<Integer> brokerIds) implements MetadataRecord {}

    /** See {@link RemoteStorageState#storeId}. Requires {@link ClusterVersion#TIERED_STORAGE}. */
    @WireTag(70)
    record RemoteStoreIdentity(long storeId) implements MetadataRecord {}

    /** Adds a topic to {@link RemoteStorageState#deletedTopicIds}, or removes it. */
    @WireTag(71)
    record RemoteTopicDeletion(TopicId id, boolean isPending) implements MetadataRecord {}

    /**
     * The controllers, from the first change of the configured ones on. Requires {@link ClusterVersion#VOTER_CHANGES}.
     *
     * @param target present from the intent of a change until its completion or cancellation
     * @param removedIds the former voters, which are never added again
     */
    @WireTag(90)
    record VoterSet(
            Map<Integer, Endpoint> current, @Nullable Map<Integer, Endpoint> target, List<Integer> removedIds)
            implements MetadataRecord {
        /** Returns the IDs of the current set, and then those of the target set, if there is one. */
        public List<Set<Integer>> listIdSets() {
            return target == null ? List.of(current.keySet()) : List.of(current.keySet(), target.keySet());
        }

        /** Returns the members of both sets. An address in {@code configuredEndpoints} overrides the logged one. */
        public SortedMap<Integer, Endpoint> resolveEndpoints(Map<Integer, Endpoint> configuredEndpoints) {
            SortedMap<Integer, Endpoint> endpoints = new TreeMap<>(current);
            endpoints.putAll(Objects.requireNonNullElse(target, Map.of()));
            endpoints.replaceAll(configuredEndpoints::getOrDefault);
            return endpoints;
        }
    }

    @WireTag(20)
    record AclAddition(Acl acl) implements MetadataRecord {}

    @WireTag(21)
    record AclRemoval(Acl acl) implements MetadataRecord {}

    /** Adds or replaces a credential, or removes it if {@code credential} is null. */
    @WireTag(22)
    record Credential(ScramCredential.Key key, @Nullable ScramCredential credential) implements MetadataRecord {}

    /** Records a broker's {@code sasl.bootstrap.user} for good. Requires {@link ClusterVersion#BOOTSTRAP_USERS}. */
    @WireTag(60)
    record BootstrapUser(String name) implements MetadataRecord {}

    /** Adds or replaces a quota, or removes it if {@code rate} is null. */
    @WireTag(23)
    record Quota(QuotaKey key, @Nullable Long rate) implements MetadataRecord {}

    /**
     * The {@link io.runflat.common.ClusterTime}. Since {@link ClusterVersion#CLUSTER_TIME}.
     *
     * @param acceptedLossVersion the last accepted loss of metadata before its timeline started, or 0
     */
    @WireTag(45)
    record RunningTime(long timeMs, long acceptedLossVersion) implements MetadataRecord {}
}
