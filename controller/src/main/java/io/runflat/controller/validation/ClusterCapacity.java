package io.runflat.controller.validation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.runflat.control.protocol.ControllerError;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.security.Acl;
import io.runflat.metadata.security.QuotaKey;
import io.runflat.metadata.security.ScramCredential;
import io.runflat.placement.BrokerHeap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Keeps the metadata and each broker's replicas within the nodes' heaps, so that every node can restart with what the
 * cluster has accepted. A change that adds nothing always passes. One instance serves one request.
 */
public final class ClusterCapacity {
    /** The encoded metadata has less than 40% of its estimate, so a snapshot always fits into one message. */
    private static final long MAX_METADATA_BYTES = 256 << 20;

    private static final int CONTROLLER_HEAP_DIVISOR = 4;
    private static final int BROKER_HEAP_DIVISOR = 8;

    private static final int TOPIC_BYTES = 1024;
    private static final int PARTITION_BYTES = 256;
    private static final int REPLICA_BYTES = 64;
    private static final int SECURITY_ELEMENT_BYTES = 512;
    private static final int CHARACTER_BYTES = 4;

    private final MetadataState state;
    private final long maxMetadataBytes;
    private final Map<Integer, Integer> replicaCounts = new HashMap<>();
    private long metadataBytes;

    public ClusterCapacity(MetadataState state, long controllerHeapBytes) {
        this.state = state;
        long limitBytes = Math.min(MAX_METADATA_BYTES, controllerHeapBytes / CONTROLLER_HEAP_DIVISOR);
        for (BrokerInfo broker : state.getBrokers()) {
            limitBytes = Math.min(limitBytes, BrokerHeap.getHeapBytes(state, broker.id()) / BROKER_HEAP_DIVISOR);
        }
        maxMetadataBytes = limitBytes;
        for (BrokerInfo broker : state.getBrokers()) {
            int replicaCount = state.getPartitionIndex().getReplicaCount(broker.id());
            replicaCounts.put(broker.id(), replicaCount);
            metadataBytes += (long) REPLICA_BYTES * replicaCount;
        }
        metadataBytes += (long) PARTITION_BYTES * state.getPartitionCount();
        state.getTopics().forEach(topic -> metadataBytes += estimateTopic(topic.getName(), topic.getConfig()));
        state.getTombstones()
                .forEach(tombstone -> metadataBytes += estimateTopic(tombstone.name(), TopicConfig.DEFAULT));
        state.getSecurity().getAcls().forEach(acl -> metadataBytes += estimateAcl(acl));
        state.getSecurity().getCredentialKeys().forEach(key -> metadataBytes += estimateCredential(key));
        state.getSecurity().getQuotaKeys().forEach(key -> metadataBytes += estimateQuota(key));
    }

    public static long estimateTopic(String name, TopicConfig config) {
        long characterCount = name.length();
        for (String value : config.overrides().values()) {
            characterCount += value.length();
        }
        return TOPIC_BYTES + CHARACTER_BYTES * characterCount;
    }

    public static long estimatePartitions(int partitionCount, int replicationFactor) {
        return partitionCount * (PARTITION_BYTES + (long) REPLICA_BYTES * replicationFactor);
    }

    public static long estimateAcl(Acl acl) {
        return estimateSecurityElement(acl.pattern().name() + acl.principal() + acl.host());
    }

    public static long estimateCredential(ScramCredential.Key key) {
        return SECURITY_ELEMENT_BYTES + estimateSecurityElement(key.user());
    }

    public static long estimateQuota(QuotaKey key) {
        return estimateSecurityElement(key.user().name() + key.clientId().name());
    }

    /** Rejects partitions that no placement could fit, before the work of placing them. */
    public void checkPartitions(int partitionCount, int replicationFactor) {
        checkMetadata(estimatePartitions(partitionCount, replicationFactor));
        long freeCount = 0;
        for (BrokerInfo broker : state.getBrokers()) {
            freeCount += Math.max(
                    0, BrokerHeap.getMaxReplicaCount(state, broker.id()) - replicaCounts.getOrDefault(broker.id(), 0));
        }
        long replicaCount = (long) partitionCount * replicationFactor;
        if (replicaCount > freeCount) {
            throw new RejectionException(
                    ControllerError.POLICY_VIOLATION,
                    "Cannot add " + replicaCount + " replicas: the brokers have capacity for " + freeCount
                            + " more, at one replica per " + BrokerHeap.HEAP_BYTES_PER_REPLICA + " bytes of heap");
        }
    }

    /** Charges {@code byteCount}, which may be negative, or throws {@link RejectionException}. */
    public void reserveMetadata(long byteCount) {
        checkMetadata(byteCount);
        metadataBytes += byteCount;
    }

    /** Charges one new replica for each broker ID in {@code assignments}, and {@code byteCount}, or nothing. */
    public void reserveReplicas(List<List<Integer>> assignments, long byteCount) {
        SortedMap<Integer, Integer> addedCounts = new TreeMap<>();
        assignments.forEach(replicas -> replicas.forEach(id -> addedCounts.merge(id, 1, Integer::sum)));
        addedCounts.forEach((id, addedCount) -> {
            int currentCount = replicaCounts.getOrDefault(id, 0);
            if (currentCount + addedCount > BrokerHeap.getMaxReplicaCount(state, id)) {
                throw new RejectionException(
                        ControllerError.POLICY_VIOLATION,
                        "Cannot add " + addedCount + " replicas to broker " + id + ": it has " + currentCount
                                + ", and its heap of " + BrokerHeap.getHeapBytes(state, id) + " bytes allows "
                                + BrokerHeap.getMaxReplicaCount(state, id));
            }
        });
        reserveMetadata(byteCount);
        addedCounts.forEach((id, addedCount) -> replicaCounts.merge(id, addedCount, Integer::sum));
    }

    /** Charges the replicas that a reassignment adds to one partition. */
    public void reserveAddedReplicas(List<Integer> brokerIds) {
        reserveReplicas(List.of(brokerIds), (long) REPLICA_BYTES * brokerIds.size());
    }

    private void checkMetadata(long byteCount) {
        if (byteCount > 0 && metadataBytes + byteCount > maxMetadataBytes) {
            throw new RejectionException(
                    ControllerError.POLICY_VIOLATION,
                    "Cannot add about " + byteCount + " bytes of metadata: the cluster has " + metadataBytes
                            + ", and its smallest heap allows " + maxMetadataBytes);
        }
    }

    private static long estimateSecurityElement(String text) {
        return SECURITY_ELEMENT_BYTES + (long) CHARACTER_BYTES * text.getBytes(UTF_8).length;
    }
}
