package io.runflat.simulator.check;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.common.TopicId;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.Partition;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.storage.ReadStatus;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;

/** Checks each acknowledgment and each read against all earlier ones and against the contents of the disks. */
public final class HistoryChecker {
    private static final int MIN_DURABLE_COPIES = 2;
    private static final String TRANSACTION_TOPIC_NAME = "transactions";

    /** The bytes before this index hold the position, which the leader assigns. */
    private static final int CONTENT_INDEX = 16;

    private final List<ProducedBatch> batches = new ArrayList<>();
    private final Map<PartitionId, CommittedLog> logs = new HashMap<>();
    private final Map<TopicPartition, List<CommittedLog>> logsByName = new HashMap<>();
    private final Map<ProducedBatch, String> acknowledgmentsWithoutOffset = new LinkedHashMap<>();
    private final Set<TopicId> producedTopicIds = new HashSet<>();
    private final Set<Long> producerIds = new HashSet<>();
    private final Set<TopicId> compactedTopicIds = new HashSet<>();
    private final Set<TopicId> compactedTransactionTopicIds = new HashSet<>();
    private final KeyValueChecker keyValueChecker = new KeyValueChecker();
    private final CorruptProducerPages corruptPages = new CorruptProducerPages();
    private final LongSupplier nowMs;

    private long acknowledgmentCount;

    public HistoryChecker(LongSupplier nowMs) {
        this.nowMs = nowMs;
    }

    /** A {@link io.runflat.workload.history.TransactionChecker} checks the records of this topic. */
    public static String getTransactionTopicName(boolean isCompacted) {
        return isCompacted ? TRANSACTION_TOPIC_NAME + "-table" : TRANSACTION_TOPIC_NAME;
    }

    public static boolean isTransactionTopic(String name) {
        return name.startsWith(TRANSACTION_TOPIC_NAME);
    }

    public CommittedLog getLog(PartitionId partitionId) {
        return logs.computeIfAbsent(partitionId, CommittedLog::new);
    }

    public KeyValueChecker getKeyValueChecker() {
        return keyValueChecker;
    }

    public CorruptProducerPages getCorruptPages() {
        return corruptPages;
    }

    public long getAcknowledgmentCount() {
        return acknowledgmentCount;
    }

    /** Called for each topic before any broker knows it. Repeated calls have no effect. */
    public void registerTopic(TopicId topicId, String name, int partitionCount) {
        if (name.equals(KeyValueChecker.TOPIC_NAME)) {
            compactedTopicIds.add(topicId);
        } else if (isTransactionTopic(name)) {
            if (name.equals(getTransactionTopicName(true))) {
                compactedTransactionTopicIds.add(topicId);
            }
        } else if (!name.equals(TopicInfo.OFFSETS_TOPIC_NAME) && producedTopicIds.add(topicId)) {
            for (int index = 0; index < partitionCount; index++) {
                getLogsByName(name, index).add(getLog(new PartitionId(topicId, index)));
            }
        }
    }

    public boolean isTopicRecreated(String name) {
        return getLogsByName(name, 0).size() > 1;
    }

    public void recordProducerId(long producerId) {
        checkPromise(producerIds.add(producerId), "P3: producer ID %d was given out twice", producerId);
    }

    public BatchStream createStream(String topicName, int partitionIndex, String producerName) {
        return new BatchStream(getLogsByName(topicName, partitionIndex), producerName + "-" + partitionIndex);
    }

    /** A {@code large} batch is compressed, and too large to be validated on an event loop. */
    public ProducedBatch createBatch(
            BatchStream stream, int recordCount, int paddingSize, long timestampMs, boolean large) {
        var content = new ProducedBatch.Content(recordCount, paddingSize, timestampMs, large);
        batches.add(new ProducedBatch(batches.size(), stream, content, nowMs.getAsLong()));
        return batches.getLast();
    }

    public void recordDurableBlock(int brokerId, byte[] blocks) {
        BatchEncoding.findStoredBatchIds(blocks, batchId -> {
            if (batchId >= 0 && batchId < batches.size()) {
                batches.get(batchId).durableBrokerIds.set(brokerId);
            }
        });
    }

    /** Called for each partition of each Produce response. */
    public void recordProduceResult(ProducedBatch batch, Errors error, long baseOffset) {
        switch (error) {
            case NONE -> recordAcknowledgment(batch, baseOffset);
            case DUPLICATE_SEQUENCE_NUMBER -> recordAcknowledgmentWithoutOffset(batch, error.name());
            case NOT_ENOUGH_REPLICAS, KAFKA_STORAGE_ERROR -> {
                batch.rejectionCount++;
                checkCommitCount(batch);
            }
            default -> {}
        }
    }

    /** Called when a client reports {@code batch} as delivered because of {@code cause}. */
    public void recordAcknowledgmentWithoutOffset(ProducedBatch batch, String cause) {
        // After a recreation, a response does not show which topic has committed, so only the final check applies.
        if (batch.stream.logs.size() == 1) {
            checkMayBeCommitted(batch, cause);
        }
        acknowledgmentsWithoutOffset.put(batch, cause);
    }

    /** Called after the final reads, which have shown the offset of each batch that was not deleted unread. */
    public void checkCompleteHistory(boolean retriesKeepOrder) {
        acknowledgmentsWithoutOffset.forEach(HistoryChecker::checkMayBeCommitted);
        OrderChecker.checkOrder(batches, retriesKeepOrder);
    }

    /** Called for a sequence error that makes a producer renumber or fail its batches. */
    public void checkSequenceErrorIsJustified(ProducedBatch batch, Errors error) {
        checkPromise(batch.stream.maySkipSequences(), "P3: %s is in sequence but got %s", batch, error);
    }

    /** Checks the records of a Fetch response for {@code offset}, and returns the next offset to fetch. */
    public long checkFetchedBatches(PartitionId partitionId, ByteBuf source, long offset, long highWatermark) {
        long nextOffset = offset;
        for (int index = 0; index < source.writerIndex(); index += RecordBatches.getSize(source, index)) {
            long baseOffset = RecordBatches.getBaseOffset(source, index);
            if (compactedTopicIds.contains(partitionId.topicId()) && baseOffset > nextOffset) {
                // The broker has left out a gap batch.
                ByteBuf gap = Unpooled.buffer();
                RecordBatches.writeEmptyBatch(gap, 0, nextOffset, (int) (baseOffset - nextOffset));
                nextOffset = baseOffset;
                keyValueChecker.checkBatch(this, gap, 0, getLog(partitionId).getEndOffset());
            }
            checkBatch(this, partitionId, source, index, source.writerIndex(), nextOffset, index == 0, highWatermark);
            nextOffset = RecordBatches.getEndOffset(source, index);
        }
        return nextOffset;
    }

    /** Reads once from {@code offset}, checks the result, and returns the next offset to read. */
    public long readAndCheck(SimulatedBroker broker, Partition partition, long offset, int maxBytes) {
        long[] nextOffset = {offset};
        ReadStatus status = partition.read(offset, maxBytes, true, (source, index, length, _) -> {
            for (int next = index; next < index + length; next += RecordBatches.getSize(source, next)) {
                checkBatch(
                        partition,
                        partition.getId(),
                        source,
                        next,
                        index + length,
                        nextOffset[0],
                        nextOffset[0] == offset,
                        partition.getHighWatermark());
                nextOffset[0] = RecordBatches.getEndOffset(source, next);
            }
        });
        checkPromise(
                status != ReadStatus.OK || nextOffset[0] > offset || offset >= partition.getHighWatermark(),
                "P2: a read of %s returned nothing at offset %d, below the high watermark %d",
                partition.getId(),
                offset,
                partition.getHighWatermark());
        checkPromise(
                status != ReadStatus.LOST,
                "P1: %s has declared offset %d of %s lost",
                broker,
                offset,
                partition.getId());
        checkPromise(
                status != ReadStatus.FAILED
                        || broker.mayFailReads(partition.getId())
                        || broker.mayFailRemoteRead(partition, offset),
                "P6: %s has no unscrubbed damage but cannot read %s at offset %d",
                broker,
                partition.getId(),
                offset);
        return nextOffset[0];
    }

    /**
     * Like {@link #readAndCheck}, but retries once when the replica signals, before the cache evicts what it loaded.
     */
    public void readWhenReady(
            SimulatedBroker broker, Partition partition, long offset, int maxBytes, LongConsumer callback) {
        LongSupplier read = () -> partition.isClosed()
                ? offset
                : readAndCheck(broker, partition, Math.max(offset, partition.getLogStartOffset()), maxBytes);
        long nextOffset = read.getAsLong();
        if (nextOffset > offset || nextOffset >= partition.getHighWatermark() || partition.isClosed()) {
            callback.accept(nextOffset);
            return;
        }
        partition.addListener(new Runnable() {
            @Override
            public void run() {
                partition.removeListener(this);
                callback.accept(read.getAsLong());
            }
        });
    }

    private List<CommittedLog> getLogsByName(String topicName, int partitionIndex) {
        return logsByName.computeIfAbsent(new TopicPartition(topicName, partitionIndex), _ -> new ArrayList<>());
    }

    /** The batch at {@code index} must start at {@code offset}, or contain it if it is the {@code first} of a read. */
    private void checkBatch(
            Object origin,
            PartitionId partitionId,
            ByteBuf source,
            int index,
            int endIndex,
            long offset,
            boolean first,
            long highWatermark) {
        checkPromise(
                RecordBatches.isValid(source, index, endIndex),
                "P2: a read of %s returned a corrupt batch at offset %d",
                partitionId,
                offset);
        long baseOffset = RecordBatches.getBaseOffset(source, index);
        long endOffset = RecordBatches.getEndOffset(source, index);
        checkPromise(
                (first ? baseOffset <= offset && offset < endOffset : baseOffset == offset)
                        && endOffset <= highWatermark,
                "P2: a read of %s returned offsets [%d, %d) for offset %d with high watermark %d",
                partitionId,
                baseOffset,
                endOffset,
                offset,
                highWatermark);
        if (compactedTransactionTopicIds.contains(partitionId.topicId())) {
            // The replicas differ by their compaction, and the topic's own readers check them.
            return;
        }
        CommittedLog log = getLog(partitionId);
        if (compactedTopicIds.contains(partitionId.topicId())) {
            keyValueChecker.checkBatch(origin, source, index, Math.max(highWatermark, log.getEndOffset()));
            return;
        }
        int size = RecordBatches.getSize(source, index);
        if (producedTopicIds.contains(partitionId.topicId())) {
            int batchId = BatchEncoding.getBatchId(source, index);
            ByteBuffer content = source.nioBuffer(index + CONTENT_INDEX, size - CONTENT_INDEX);
            checkPromise(
                    batchId >= 0
                            && batches.get(batchId).stream.logs.contains(log)
                            && batches.get(batchId).encodings.stream()
                                    .anyMatch(bytes -> ByteBuffer.wrap(bytes)
                                            .position(CONTENT_INDEX)
                                            .equals(content)),
                    "P2: offset %d of %s does not hold what was sent as batch %d",
                    baseOffset,
                    partitionId,
                    batchId);
            recordCommit(batches.get(batchId), log, baseOffset);
        }
        CRC32C contentHash = new CRC32C();
        contentHash.update(source.nioBuffer(index, size));
        log.recordRead(
                baseOffset, endOffset, RecordBatches.getLeaderEpoch(source, index), (int) contentHash.getValue());
    }

    /** Produce requests below version 13 name no topic ID, so any topic that has had the name can hold the batch. */
    private void recordAcknowledgment(ProducedBatch batch, long baseOffset) {
        acknowledgmentCount++;
        if (batch.commits.stream().anyMatch(commit -> commit.offset() == baseOffset)) {
            return;
        }
        List<CommittedLog> candidates = batch.stream.logs.stream()
                .filter(log -> baseOffset >= 0 && log.mayHold(batch, baseOffset))
                .toList();
        checkPromise(
                !candidates.isEmpty(),
                "P1: %s was acknowledged at offset %d, which holds another batch",
                batch,
                baseOffset);
        if (candidates.size() == 1) {
            recordCommit(batch, candidates.getFirst(), baseOffset);
        } else {
            checkDurableCopies(batch, MIN_DURABLE_COPIES);
        }
    }

    private static void recordCommit(ProducedBatch batch, CommittedLog log, long baseOffset) {
        var commit = new ProducedBatch.Commit(log.getPartitionId(), baseOffset);
        if (batch.commits.contains(commit)) {
            return;
        }
        batch.commits.add(commit);
        checkDurableCopies(batch, MIN_DURABLE_COPIES);
        // A batch that its producer has renumbered is a new one to the broker.
        checkPromise(
                !batch.stream.isIdempotent()
                        || batch.commits.stream()
                                        .filter(other -> other.partitionId().equals(log.getPartitionId()))
                                        .count()
                                <= batch.encodings.size(),
                "P3: %s is committed more than once: %s",
                batch,
                batch.commits);
        checkCommitCount(batch);
        log.recordCommit(batch, baseOffset);
    }

    /** Counts the brokers on whose disks the batch has been, whatever happened to those disks later. */
    static void checkDurableCopies(ProducedBatch batch, int copyCount) {
        checkPromise(
                batch.durableBrokerIds.cardinality() >= copyCount,
                "P6: %s is committed but durable only on brokers %s, not on %d",
                batch,
                batch.durableBrokerIds,
                copyCount);
    }

    private static void checkCommitCount(ProducedBatch batch) {
        checkPromise(
                batch.commits.size() <= batch.attemptCount - batch.rejectionCount,
                "P5: %s was refused as not appended in %d of %d attempts, but has the commits %s",
                batch,
                batch.rejectionCount,
                batch.attemptCount,
                batch.commits);
    }

    private static void checkMayBeCommitted(ProducedBatch batch, String cause) {
        checkPromise(
                !batch.commits.isEmpty()
                        || batch.stream.logs.stream().anyMatch(log -> log.hasUnknownOffsetsAround(batch)),
                "P1: %s was acknowledged by %s but is not committed",
                batch,
                cause);
    }
}
