package io.runflat.simulator.workload;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.Partition;
import io.runflat.simulator.check.CommittedLog;
import io.runflat.simulator.check.WaitChecker;
import io.runflat.simulator.client.KafkaClient;
import io.runflat.simulator.client.TopicMetadata;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/**
 * The position of a {@link ConsumerClient} in one partition. Now and then it asks for the end offset and seeks back.
 */
final class ConsumerPartition {
    private static final int SEEK_ONE_IN = 60;
    private static final int NO_EPOCH = -1;

    private final ConsumerClient consumer;
    private final TopicMetadata metadata;
    private final int index;
    private final WaitChecker waitChecker;
    private PartitionId partitionId;
    private long offset;
    private int lastFetchedEpoch = NO_EPOCH;
    private int preferredReplicaId = KafkaClient.NO_BROKER;
    private long committedOffsetAtFetch;
    private long startOffsetAtFetch;
    private long minHighWatermark;
    private long lastHighWatermark = -1;
    private long retryTimeMs;
    private boolean outOfRange;
    private boolean inFlight;
    private boolean finalFetch;
    private boolean finished;

    ConsumerPartition(ConsumerClient consumer, int index) {
        this.consumer = consumer;
        this.metadata = consumer.metadata;
        this.index = index;
        this.waitChecker = new WaitChecker(consumer.cluster, this);
        this.partitionId = metadata.getPartitionId(index);
    }

    boolean isFinished() {
        return finished;
    }

    /** Returns {@link KafkaClient#NO_BROKER} if the partition cannot be fetched now. May send ListOffsets instead. */
    int findFetchTarget() {
        waitChecker.checkWait();
        int brokerId = metadata.findLeader(index);
        if (inFlight || brokerId == KafkaClient.NO_BROKER || consumer.scheduler.getNowMs() < retryTimeMs) {
            return KafkaClient.NO_BROKER;
        }
        if (!partitionId.equals(metadata.getPartitionId(index))) {
            partitionId = metadata.getPartitionId(index);
            seekTo(0);
        }
        if (outOfRange) {
            listOffset(brokerId, ListOffsetsRequest.EARLIEST_TIMESTAMP, this::seekTo);
        } else if (consumer.seeking && !consumer.isFinishing() && consumer.random.nextInt(SEEK_ONE_IN) == 0) {
            long committedOffset = getLog().getEndOffset();
            listOffset(brokerId, ListOffsetsRequest.LATEST_TIMESTAMP, endOffset -> {
                checkPromise(
                        endOffset >= committedOffset || consumer.history.isTopicRecreated(metadata.getTopicName()),
                        "P2: %s got end offset %d after offset %d was committed",
                        this,
                        endOffset,
                        committedOffset);
                seekTo(consumer.random.nextLong(offset + 1));
            });
        }
        if (inFlight) {
            return KafkaClient.NO_BROKER;
        }
        return preferredReplicaId == KafkaClient.NO_BROKER ? brokerId : preferredReplicaId;
    }

    FetchPartition startFetch(int brokerId, int maxBytes) {
        inFlight = true;
        committedOffsetAtFetch = getLog().getEndOffset();
        startOffsetAtFetch = getLog().getAcknowledgedStartOffset();
        minHighWatermark = findMinHighWatermark(brokerId);
        finalFetch = consumer.isFinishing();
        return new FetchPartition()
                .setPartition(index)
                .setCurrentLeaderEpoch(metadata.getLeaderEpoch(index))
                .setFetchOffset(offset)
                .setLastFetchedEpoch(lastFetchedEpoch)
                .setPartitionMaxBytes(maxBytes);
    }

    void abortFetch() {
        inFlight = false;
        preferredReplicaId = KafkaClient.NO_BROKER;
        delayRetry();
    }

    /** {@code result} is null if a fetch session has no change to report. */
    void completeFetch(@Nullable PartitionData result, boolean responseHasRecords) {
        inFlight = false;
        Errors error = result == null ? Errors.NONE : Errors.forCode(result.errorCode());
        if (error != Errors.NONE) {
            preferredReplicaId = KafkaClient.NO_BROKER;
        }
        if (result != null && result.preferredReadReplica() >= 0) {
            preferredReplicaId = result.preferredReadReplica();
        } else if (result == null || error == Errors.NONE) {
            long fetchOffset = offset;
            if (result != null) {
                readRecords(result);
                checkHighWatermark(result, responseHasRecords && offset == fetchOffset);
            }
            // An empty response of a deposed leader is no progress.
            if (offset > fetchOffset || offset >= committedOffsetAtFetch) {
                waitChecker.recordSuccess();
            }
            finished |= finalFetch && offset >= getLog().getEndOffset();
        } else if (error == Errors.OFFSET_OUT_OF_RANGE) {
            CodeProbes.recordHit("client.offset_out_of_range");
            checkPromise(offset < result.logStartOffset(), "P2: %s is out of range: %s", this, result);
            outOfRange = true;
        } else if (!metadata.applyHint(
                index, result.currentLeader().leaderId(), result.currentLeader().leaderEpoch())) {
            handleError(error);
        }
    }

    /** Above the returned records, a leader that has not learned of its successor reports its own high watermark. */
    private long findMinHighWatermark(int brokerId) {
        Partition replica = consumer.cluster.getBroker(brokerId).findPartition(partitionId);
        PartitionInfo committed = consumer.cluster.getCommittedImage().findPartition(partitionId);
        // The topic may have been deleted since its last election.
        int latestEpoch = committed != null ? committed.leaderEpoch() : getLog().getLastEpoch();
        boolean isReplacedLeader = replica != null
                && replica.isEpochMarkerCommitted()
                && replica.getInfo().leaderEpoch() < latestEpoch;
        return isReplacedLeader ? Objects.requireNonNull(replica).getHighWatermark() : committedOffsetAtFetch;
    }

    /**
     * A replica that reports the end of the log has every earlier commit. Above the records, a follower may lag. A
     * response with the records of other partitions may repeat it for an idle one.
     */
    private void checkHighWatermark(PartitionData result, boolean mayRepeat) {
        long highWatermark = result.highWatermark();
        checkPromise(
                highWatermark < 0
                        || (highWatermark > offset && (highWatermark >= minHighWatermark || consumer.hasRack()))
                        || highWatermark >= committedOffsetAtFetch
                        || (mayRepeat && highWatermark == offset && highWatermark == lastHighWatermark),
                "P2: %s got high watermark %d after offset %d was committed",
                this,
                highWatermark,
                committedOffsetAtFetch);
        lastHighWatermark = highWatermark;
    }

    private void readRecords(PartitionData result) {
        checkPromise(result.divergingEpoch().epoch() < 0, "P2: %s has diverged: %s", this, result.divergingEpoch());
        ByteBuf batches = result.records() instanceof MemoryRecords records
                ? Unpooled.wrappedBuffer(records.buffer())
                : Unpooled.EMPTY_BUFFER;
        if (batches.isReadable()) {
            checkPromise(
                    offset >= startOffsetAtFetch,
                    "P2: %s got records after the deletion up to offset %d was acknowledged",
                    this,
                    startOffsetAtFetch);
            long highWatermark = result.highWatermark() < 0 ? getLog().getEndOffset() : result.highWatermark();
            offset = consumer.history.checkFetchedBatches(partitionId, batches, offset, highWatermark);
            lastFetchedEpoch = getLog().getEpochBefore(offset);
        }
    }

    private void listOffset(int brokerId, long timestamp, LongConsumer callback) {
        inFlight = true;
        var partition = new ListOffsetsRequestData.ListOffsetsPartition()
                .setPartitionIndex(index)
                .setCurrentLeaderEpoch(metadata.getLeaderEpoch(index))
                .setTimestamp(timestamp);
        ListOffsetsRequestData request = new ListOffsetsRequestData()
                .setReplicaId(ListOffsetsRequest.CONSUMER_REPLICA_ID)
                .setTimeoutMs(consumer.client.getRequestTimeoutMs())
                .setTopics(List.of(new ListOffsetsRequestData.ListOffsetsTopic()
                        .setName(metadata.getTopicName())
                        .setPartitions(List.of(partition))));
        consumer.client.sendRequest(brokerId, request, ListOffsetsResponseData.class, response -> {
            inFlight = false;
            var result = response == null
                    ? null
                    : response.topics().getFirst().partitions().getFirst();
            if (result != null && result.errorCode() == Errors.NONE.code()) {
                callback.accept(result.offset());
            } else {
                handleError(result == null ? Errors.NETWORK_EXCEPTION : Errors.forCode(result.errorCode()));
            }
        });
    }

    private void handleError(Errors error) {
        checkPromise(error.exception() instanceof RetriableException, "P2: %s got %s", this, error);
        if (error != Errors.UNKNOWN_LEADER_EPOCH) {
            metadata.requestRefresh();
        }
        delayRetry();
    }

    /** ListOffsets names no topic ID, so {@code newOffset} can belong to another topic with the same name. */
    private void seekTo(long newOffset) {
        offset = Math.min(newOffset, getLog().getEndOffset());
        lastFetchedEpoch = NO_EPOCH;
        outOfRange = false;
    }

    private void delayRetry() {
        retryTimeMs =
                consumer.scheduler.getNowMs() + consumer.client.getPolicy().getRetryBackoffMs();
    }

    private CommittedLog getLog() {
        return consumer.history.getLog(partitionId);
    }

    @Override
    public String toString() {
        return consumer + "-" + index + " at offset " + offset;
    }
}
