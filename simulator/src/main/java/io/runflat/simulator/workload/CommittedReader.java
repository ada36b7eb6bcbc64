package io.runflat.simulator.workload;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.netty.buffer.ByteBufUtil;
import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.common.ReadRequester;
import io.runflat.replication.AbortLookup;
import io.runflat.replication.Partition;
import io.runflat.simulator.client.ClientPolicy;
import io.runflat.simulator.client.KafkaClient;
import io.runflat.simulator.client.TopicMetadata;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.storage.ReadStatus;
import io.runflat.workload.history.TransactionChecker;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/**
 * Reads one partition with {@code read_committed}, seeks back, and asks for the last stable offset. It also reads any
 * replica directly, so that each replica's transaction history is compared with the outcomes.
 */
final class CommittedReader {
    private static final int SEEK_ONE_IN = 50;
    private static final int LIST_OFFSETS_ONE_IN = 8;
    private static final int REPLICA_READ_ONE_IN = 10;
    private static final int MAX_WAIT_MS = 200;

    private final TransactionWorkload workload;
    private final TransactionChecker checker;
    private final RandomGenerator random;
    private final int index;
    private final KafkaClient client;
    private final TopicMetadata metadata;
    private final String rack;
    private int preferredReplicaId = KafkaClient.NO_BROKER;
    private long offset;
    private long retryTimeMs;
    private boolean inFlight;
    private boolean isFinalPass;
    private boolean finished;

    CommittedReader(TransactionWorkload workload, int index) {
        this.workload = workload;
        this.checker = workload.checker;
        this.random = workload.random;
        this.index = index;
        this.client = new KafkaClient(workload.cluster, ClientPolicy.JAVA);
        this.metadata = new TopicMetadata(workload.cluster, client, workload.topicName, () -> {});
        this.rack = Objects.requireNonNullElse(
                Randomness.pickElement(random, workload.cluster.getBrokers()).findRack(), "");
    }

    PartitionId getPartitionId() {
        return metadata.getPartitionId(index);
    }

    boolean isFinished() {
        return finished;
    }

    /** Once {@code areWritesDone}, it reads from the start until no transaction is open. */
    void runStep(boolean areWritesDone) {
        if (random.nextInt(REPLICA_READ_ONE_IN) == 0) {
            SimulatedBroker broker = Randomness.pickElement(random, workload.cluster.getBrokers());
            broker.runOnReplica(getPartitionId(), replica -> readReplica(broker, replica));
        }
        int leaderId = metadata.findLeader(index);
        if (finished || inFlight || leaderId == KafkaClient.NO_BROKER || workload.scheduler.getNowMs() < retryTimeMs) {
            return;
        }
        if (areWritesDone && !isFinalPass) {
            isFinalPass = true;
            offset = 0;
        } else if (!isFinalPass && random.nextInt(SEEK_ONE_IN) == 0) {
            offset = random.nextLong(offset + 1);
        }
        inFlight = true;
        if (random.nextInt(LIST_OFFSETS_ONE_IN) == 0) {
            listStableOffset(leaderId);
        } else {
            fetchBatches(preferredReplicaId == KafkaClient.NO_BROKER ? leaderId : preferredReplicaId);
        }
    }

    private void fetchBatches(int brokerId) {
        FetchRequestData request = new FetchRequestData()
                .setIsolationLevel(IsolationLevel.READ_COMMITTED.id())
                .setRackId(rack)
                .setMinBytes(1)
                .setMaxWaitMs(MAX_WAIT_MS)
                .setMaxBytes(1 << 20)
                .setTopics(List.of(new FetchRequestData.FetchTopic()
                        .setTopicId(metadata.getTopicId())
                        .setPartitions(List.of(new FetchRequestData.FetchPartition()
                                .setPartition(index)
                                .setCurrentLeaderEpoch(metadata.getLeaderEpoch(index))
                                .setFetchOffset(offset)
                                .setPartitionMaxBytes(isFinalPass ? 1 << 20 : random.nextInt(100, 20_000))))));
        long minStableOffset = checker.getMinStableOffset(index);
        client.sendRequest(brokerId, request, MAX_WAIT_MS, FetchResponseData.class, response -> {
            inFlight = false;
            if (response == null || response.responses().isEmpty()) {
                handleError(Errors.NETWORK_EXCEPTION);
            } else {
                handleResult(response.responses().getFirst().partitions().getFirst(), minStableOffset);
            }
        });
    }

    private void handleResult(FetchResponseData.PartitionData result, long minStableOffset) {
        Errors error = Errors.forCode(result.errorCode());
        if (error == Errors.OFFSET_OUT_OF_RANGE) {
            checkPromise(offset < result.logStartOffset(), "Transactions: %s is out of range: %s", this, result);
            offset = result.logStartOffset();
            checker.recordLogStart(index, offset);
        } else if (error != Errors.NONE) {
            handleError(error);
        } else if (result.preferredReadReplica() >= 0) {
            preferredReplicaId = result.preferredReadReplica();
        } else {
            for (RecordBatch batch : ((MemoryRecords) result.records()).batches()) {
                offset = workload.records.checkBatch(toString(), index, offset, batch);
            }
            // A consumer takes this for the end of the partition, so it must be current.
            if (offset == result.lastStableOffset()) {
                checker.checkStableOffset(index, minStableOffset, offset);
            }
            finished = isFinalPass && offset == result.highWatermark() && offset >= checker.getKnownEndOffset(index);
        }
    }

    private void listStableOffset(int leaderId) {
        var partition = new ListOffsetsRequestData.ListOffsetsPartition()
                .setPartitionIndex(index)
                .setCurrentLeaderEpoch(metadata.getLeaderEpoch(index))
                .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP);
        ListOffsetsRequestData request = new ListOffsetsRequestData()
                .setReplicaId(ListOffsetsRequest.CONSUMER_REPLICA_ID)
                .setIsolationLevel(IsolationLevel.READ_COMMITTED.id())
                .setTimeoutMs(client.getRequestTimeoutMs())
                .setTopics(List.of(new ListOffsetsRequestData.ListOffsetsTopic()
                        .setName(workload.topicName)
                        .setPartitions(List.of(partition))));
        long minOffset = checker.getMinStableOffset(index);
        client.sendRequest(leaderId, request, ListOffsetsResponseData.class, response -> {
            inFlight = false;
            var result = response == null
                    ? null
                    : response.topics().getFirst().partitions().getFirst();
            if (result != null && result.errorCode() == Errors.NONE.code()) {
                checker.checkStableOffset(index, minOffset, result.offset());
            } else {
                handleError(result == null ? Errors.NETWORK_EXCEPTION : Errors.forCode(result.errorCode()));
            }
        });
    }

    private void handleError(Errors error) {
        checkPromise(error.exception() instanceof RetriableException, "Transactions: %s got %s", this, error);
        preferredReplicaId = KafkaClient.NO_BROKER;
        metadata.requestRefresh();
        retryTimeMs = workload.scheduler.getNowMs() + client.getPolicy().getRetryBackoffMs();
    }

    private void readReplica(SimulatedBroker broker, Partition replica) {
        long stableOffset = replica.getStableOffset();
        if (stableOffset <= replica.getLogStartOffset()) {
            return;
        }
        long[] nextOffset = {random.nextLong(replica.getLogStartOffset(), stableOffset)};
        AbortLookup aborts = replica.lookUpAborts(nextOffset[0], ReadRequester.INTERNAL);
        if (aborts.status() != ReadStatus.OK) {
            return;
        }
        replica.read(nextOffset[0], 1 << 20, true, (source, startIndex, length, _) -> {
            ByteBuffer bytes = ByteBuffer.wrap(ByteBufUtil.getBytes(source, startIndex, length));
            int batchIndex = startIndex;
            for (RecordBatch batch : MemoryRecords.readableRecords(bytes).batches()) {
                if (batch.baseOffset() >= Math.min(stableOffset, aborts.endOffset())) {
                    break;
                }
                if (aborts.isAborted(source, batchIndex)) {
                    CodeProbes.recordHit("check.aborted_batch_on_replica");
                    checker.recordOmission(index, nextOffset[0], batch.nextOffset());
                    nextOffset[0] = batch.nextOffset();
                } else {
                    nextOffset[0] = workload.records.checkBatch(broker.toString(), index, nextOffset[0], batch);
                }
                batchIndex += batch.sizeInBytes();
            }
        });
    }

    @Override
    public String toString() {
        return "committed reader of partition " + index + " at offset " + offset;
    }
}
