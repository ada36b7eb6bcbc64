package io.runflat.kafka.fetch;

import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.memory.ClientMemoryBudget;
import io.runflat.kafka.protocol.Partitions;
import io.runflat.kafka.protocol.ProtocolStrings;
import io.runflat.kafka.protocol.TopicReference;
import io.runflat.kafka.schedule.Workers;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Shards;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that one connection fetches.
 *
 * <p>The connection's loop owns the session between requests. During a request, a worker that applies it or the owner
 * of the {@link FetchOperation} owns it, and each partition belongs to its shard while that is being visited.
 */
final class FetchSession {
    /** An estimate of the heap for one partition, without the topic name. */
    static final int PARTITION_HEAP_BYTES = 256;

    /** The slots of a partition in the session's lists and tables, which keep their capacity after its removal. */
    private static final int REMOVED_PARTITION_HEAP_BYTES = 48;

    private record Key(TopicReference topic, int index) {}

    private final Shards shards;
    private final ClientMemoryBudget memory;
    private final List<ShardReader> readers;
    private final RackRouter rackRouter;
    private final Map<Key, FetchSessionPartition> partitions = new LinkedHashMap<>();
    private final OperationParking parking = new OperationParking();
    private final ReadWaitPolicy waitPolicy = new ReadWaitPolicy();

    private volatile boolean closed;

    /** The partitions that have a result in the current request, or had one in the last request. */
    private List<FetchSessionPartition> visitedPartitions = new ArrayList<>();

    /** What the partitions were last checked against. */
    private Object permissionsVersion = Permissions.UNRESTRICTED.getVersion();

    private long requestNumber;
    private int peakPartitionCount;
    private long heapBytes;
    private long chargedBytes;

    private int firstShardIndex;
    private boolean wasLimited;
    private boolean wasSmallTailResponse;
    private boolean readsCommitted;

    FetchSession(Shards shards, Workers workers, ClientMemoryBudget memory, String listenerName) {
        this.shards = shards;
        this.memory = memory;
        this.rackRouter = new RackRouter(listenerName);
        this.readers = shards.getShards().stream()
                .map(shard -> new ShardReader(
                        shard,
                        workers.createShardFlow(shard.getIndex()),
                        workers.createBackgroundFlow(shard.getIndex()),
                        parking,
                        new ColdReads(memory)))
                .toList();
    }

    List<ShardReader> getReaders() {
        return readers;
    }

    RackRouter getRackRouter() {
        return rackRouter;
    }

    Collection<FetchSessionPartition> getPartitions() {
        return partitions.values();
    }

    List<FetchSessionPartition> getVisitedPartitions() {
        return visitedPartitions;
    }

    ReadWaitPolicy getWaitPolicy() {
        return waitPolicy;
    }

    OperationParking getParking() {
        return parking;
    }

    /** Thread-safe. */
    boolean isClosed() {
        return closed;
    }

    /** Returns how many partitions {@link #applyRequest} would visit, unless the permissions have changed. */
    int countAffectedPartitions(FetchRequestData data, boolean incremental) {
        int requestedCount = 0;
        for (FetchTopic topic : data.topics()) {
            requestedCount += 1 + topic.partitions().size();
        }
        for (ForgottenTopic topic : data.forgottenTopicsData()) {
            requestedCount += 1 + topic.partitions().size();
        }
        return Math.max(
                requestedCount, incremental && shards.hasLease() ? visitedPartitions.size() : partitions.size());
    }

    boolean wasCheckedAgainst(Permissions permissions) {
        return permissions.getVersion().equals(permissionsVersion);
    }

    boolean readsCommitted() {
        return readsCommitted;
    }

    int getFirstShardIndex() {
        return firstShardIndex;
    }

    /** Returns whether the previous response left data behind. */
    boolean wasLimited() {
        return wasLimited;
    }

    /** Returns whether the last response had new records, left none behind, and did not fill a packet. */
    boolean wasSmallTailResponse() {
        return wasSmallTailResponse;
    }

    /** After a response that left data behind, another shard gets the first use of the byte limit. */
    void recordResponse(boolean isLimited, boolean isSmallTailResponse) {
        wasSmallTailResponse = isSmallTailResponse;
        wasLimited = isLimited;
        firstShardIndex = (firstShardIndex + (isLimited ? 1 : 0)) % readers.size();
    }

    /** Updates the partitions and submits those that need a read. An incremental request skips the idle ones. */
    void applyRequest(FetchRequestData data, boolean incremental, ClusterImage image, Permissions permissions) {
        boolean hasLease = shards.hasLease();
        if (!hasLease) {
            // No listener runs if a leader is replaced without receiving the metadata, so a caught-up client would wait
            // forever.
            CodeProbes.recordHit("kafka.fetch_without_lease");
            partitions.values().forEach(FetchSessionPartition::requireRead);
        }
        boolean requestsCommitted = data.isolationLevel() == IsolationLevel.READ_COMMITTED.id();
        boolean includesIdle = !hasLease || !wasCheckedAgainst(permissions) || requestsCommitted != readsCommitted;
        readsCommitted = requestsCommitted;
        permissionsVersion = permissions.getVersion();
        requestNumber++;
        rackRouter.setClientRack(data.rackId());
        List<FetchSessionPartition> previouslyVisited = visitedPartitions;
        visitedPartitions = new ArrayList<>(previouslyVisited.size());
        int requestedCount = 0;
        for (FetchTopic topicData : data.topics()) {
            TopicReference reference = new TopicReference(topicData.topic(), topicData.topicId());
            TopicInfo topic = reference.findTopic(image);
            for (FetchPartition position : topicData.partitions()) {
                FetchSessionPartition partition =
                        resolvePartition(new Key(reference, position.partition()), topic, position, permissions);
                partition.setPosition(position);
                requestedCount += submitPartition(partition, topic, permissions) ? 1 : 0;
            }
        }
        if (incremental) {
            removeForgottenPartitions(data);
            resubmitPartitions(
                    includesIdle ? List.copyOf(partitions.values()) : previouslyVisited,
                    includesIdle,
                    image,
                    permissions);
        } else if (requestedCount < partitions.size()) {
            List<FetchSessionPartition> omitted = partitions.values().stream()
                    .filter(partition -> partition.getRequestNumber() != requestNumber)
                    .toList();
            omitted.forEach(partition -> removePartition(createKey(partition)));
        }
    }

    /** Runs on the connection's loop after {@link #applyRequest}. Returns whether that added more than it removed. */
    boolean updateMemoryCharge() {
        long totalBytes = heapBytes
                + (long) (peakPartitionCount - partitions.size()) * REMOVED_PARTITION_HEAP_BYTES
                + ProtocolStrings.estimateHeapBytes(rackRouter.getClientRack());
        boolean grown = totalBytes > chargedBytes;
        memory.addBytes(totalBytes - chargedBytes);
        chargedBytes = totalBytes;
        return grown;
    }

    /** Runs on the connection's loop, also while another thread owns the session. */
    void close() {
        closed = true;
        memory.releaseBytes(chargedBytes);
        readers.forEach(reader -> reader.getFlow().execute(reader::close));
    }

    private void removeForgottenPartitions(FetchRequestData data) {
        for (ForgottenTopic topicData : data.forgottenTopicsData()) {
            TopicReference reference = new TopicReference(topicData.topic(), topicData.topicId());
            for (int index : topicData.partitions()) {
                removePartition(new Key(reference, index));
            }
        }
        visitedPartitions.removeIf(FetchSessionPartition::isRemoved);
    }

    /** Data that the client did not advance past, errors and unfinished reads are all tried again. */
    private void resubmitPartitions(
            List<FetchSessionPartition> candidates, boolean includesIdle, ClusterImage image, Permissions permissions) {
        for (FetchSessionPartition partition : candidates) {
            if (partition.getRequestNumber() != requestNumber
                    && !partition.isRemoved()
                    && (includesIdle || !partition.isIdle())) {
                TopicInfo topic = partition.getTopic().findTopic(image);
                submitPartition(
                        resolvePartition(createKey(partition), topic, partition.getPosition(), permissions),
                        topic,
                        permissions);
            }
        }
    }

    /** Replaces the entry if its key now means another partition, as after a topic was created or recreated. */
    private FetchSessionPartition resolvePartition(
            Key key, @Nullable TopicInfo topic, FetchPartition position, Permissions permissions) {
        PartitionId partitionId = topic != null && permissions.hasTopicOperation(AclOperation.READ, topic.name())
                ? Partitions.findPartitionId(topic, key.index())
                : null;
        FetchSessionPartition partition = partitions.get(key);
        if (partition != null && Objects.equals(partition.getPartitionId(), partitionId)) {
            return partition;
        }
        removePartition(key);
        partition = new FetchSessionPartition(key.topic(), partitionId, position);
        partitions.put(key, partition);
        peakPartitionCount = Math.max(peakPartitionCount, partitions.size());
        heapBytes += estimateHeapBytes(key);
        return partition;
    }

    /** Returns false if this request has already submitted the partition. */
    private boolean submitPartition(
            FetchSessionPartition partition, @Nullable TopicInfo topic, Permissions permissions) {
        if (partition.getRequestNumber() == requestNumber) {
            return false;
        }
        partition.setRequestNumber(requestNumber);
        partition.setReadsCommitted(readsCommitted);
        if (partition.getPartitionId() == null) {
            partition.openResult(visitedPartitions);
            partition.setError(
                    permissions.isAllowedOnTopic(AclOperation.READ, partition.getTopic(), topic)
                            ? partition.getTopic().getMissingError(topic)
                            : Errors.TOPIC_AUTHORIZATION_FAILED);
        } else if (!partition.isIdle()) {
            notifyReader(partition);
        }
        return true;
    }

    private void removePartition(Key key) {
        FetchSessionPartition partition = partitions.remove(key);
        if (partition != null) {
            heapBytes -= estimateHeapBytes(key);
            partition.markRemoved();
            notifyReader(partition);
        }
    }

    private void notifyReader(FetchSessionPartition partition) {
        PartitionId partitionId = partition.getPartitionId();
        if (partitionId != null) {
            readers.get(partitionId.getShardIndex(readers.size())).submitPartition(partition);
        }
    }

    private static Key createKey(FetchSessionPartition partition) {
        return new Key(partition.getTopic(), partition.getPosition().partition());
    }

    private static int estimateHeapBytes(Key key) {
        return PARTITION_HEAP_BYTES
                + ProtocolStrings.estimateHeapBytes(key.topic().name());
    }
}
