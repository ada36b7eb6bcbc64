package io.runflat.simulator.workload;

import static io.runflat.simulator.check.Violations.checkPromise;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.PartitionError;
import io.runflat.simulator.check.BatchStream;
import io.runflat.simulator.check.HistoryChecker;
import io.runflat.simulator.check.ProducedBatch;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.testkit.SimulatedProcess;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One partition of a {@link LibrdkafkaProducer}. After an error it keeps its connections, waits for all responses, and
 * retries from its oldest batch. A success acknowledges all earlier batches too. Its sequence continues in a recreated
 * topic.
 */
final class LibrdkafkaPartition {
    private static final Logger LOG = LoggerFactory.getLogger(LibrdkafkaPartition.class);
    private static final int MAX_IN_FLIGHT = 5;
    private static final int MAX_CONSECUTIVE_RACE_COUNT = 2;

    private final SimulatedCluster cluster;
    private final HistoryChecker history;
    private final ClientMetadata metadata;
    private final RandomGenerator random;
    private final long producerId;
    private final int timeoutMs;

    /** Before version 2.1, librdkafka ignores leader epochs and so can return to a deposed leader. */
    private final boolean acceptsOlderMetadata;

    private final Map<Integer, ClientConnection> connectionsByBrokerId = new HashMap<>();
    private final List<ProducedBatch> unacknowledged = new ArrayList<>();
    private final Deque<Request> requestsInFlight = new ArrayDeque<>();
    private @Nullable ClientConnection connection;
    private @Nullable BatchStream stream;
    private @Nullable ProducedBatch finalBatch;
    private boolean mustRetry = true;
    private boolean sequenceError;
    private int consecutiveRaceCount;

    LibrdkafkaPartition(
            SimulatedCluster cluster, HistoryChecker history, String topicName, int partitionIndex, long producerId) {
        this.cluster = cluster;
        this.history = history;
        this.metadata = new ClientMetadata(cluster, topicName, partitionIndex);
        this.random = cluster.getScheduler().createRandom();
        this.producerId = producerId;
        this.timeoutMs = Randomness.drawLogUniform(random, 200, 5_000);
        this.acceptsOlderMetadata = random.nextBoolean();
    }

    boolean isFinished() {
        return finalBatch != null && unacknowledged.isEmpty();
    }

    boolean hasSequenceError() {
        return sequenceError;
    }

    boolean hasRequestsInFlight() {
        return !requestsInFlight.isEmpty();
    }

    void failExpiredRequests() {
        Request oldest = requestsInFlight.peek();
        if (connection != null && (!connection.isOpen() || (oldest != null && getNowMs() > oldest.deadlineMs))) {
            connection.close();
            requestsInFlight.clear();
            mustRetry = true;
        }
    }

    void renumberBatches(short producerEpoch) {
        sequenceError = false;
        if (stream != null) {
            stream.renumberBatches(producerEpoch, unacknowledged);
        }
    }

    void sendBatches(short producerEpoch, boolean finishing) {
        boolean refreshesMetadata = mustRetry || random.nextInt(8) == 0;
        if (refreshesMetadata && !hasRequestsInFlight() && !isFinished()) {
            retryOnCurrentLeader(producerEpoch);
        }
        if (mustRetry || connection == null || stream == null) {
            return;
        }
        int batchCount = Randomness.drawLogUniform(random, 1, MAX_IN_FLIGHT);
        for (; batchCount > 0 && unacknowledged.size() < MAX_IN_FLIGHT && finalBatch == null; batchCount--) {
            ProducedBatch batch = history.createBatch(
                    stream,
                    Randomness.drawLogUniform(random, 1, 4),
                    Randomness.drawLogUniform(random, 1, cluster.getConfig().maxBatchBytes()),
                    SimulatedProcess.START_WALL_CLOCK_MS + getNowMs());
            unacknowledged.add(batch);
            finalBatch = finishing ? batch : null;
            sendBatch(connection, batch);
        }
    }

    private void retryOnCurrentLeader(short producerEpoch) {
        ClientConnection leader = connectToLeader();
        if (leader == null) {
            return;
        }
        if (stream == null || !stream.getPartitionId().equals(leader.getPartitionId())) {
            int nextSequence = stream == null ? 0 : stream.getNextSequence();
            stream = new BatchStream(leader.getPartitionId(), producerId, producerEpoch, nextSequence);
            unacknowledged.clear();
            finalBatch = null;
        }
        int firstIndex = !leader.equals(connection) && drawRequeueRace() ? 1 : 0;
        connection = leader;
        mustRetry = firstIndex > 0;
        unacknowledged.subList(firstIndex, unacknowledged.size()).forEach(batch -> sendBatch(leader, batch));
    }

    /**
     * The thread of the old leader counts a request as complete before it requeues the batch, so the thread of the new
     * leader can send the later batches without it.
     */
    private boolean drawRequeueRace() {
        if (unacknowledged.size() < 2 || consecutiveRaceCount == MAX_CONSECUTIVE_RACE_COUNT || random.nextBoolean()) {
            return false;
        }
        CodeProbes.recordHit("client.oldest_batch_overtaken");
        consecutiveRaceCount++;
        return true;
    }

    private @Nullable ClientConnection connectToLeader() {
        if (acceptsOlderMetadata) {
            metadata.allowOlderImageOnce();
        }
        ClientConnection opened = metadata.openConnection(false);
        return opened == null
                ? null
                : connectionsByBrokerId.merge(
                        opened.getBroker().getNodeId(),
                        opened,
                        (existing, _) ->
                                existing.isOpen() && existing.getPartitionId().equals(opened.getPartitionId())
                                        ? existing
                                        : opened);
    }

    private void sendBatch(ClientConnection target, ProducedBatch batch) {
        Request request = new Request(target, batch);
        requestsInFlight.add(request);
        ByteBuf bytes = batch.copyBytes();
        target.sendRequest(
                partition -> partition.append(bytes, 0, bytes.readableBytes(), timeoutMs, target.bindCallback(request)),
                () -> request.onAppendComplete(PartitionError.NOT_LEADER_OR_FOLLOWER, -1));
    }

    /** Responses take effect in the order of their requests. */
    private void handleResponses() {
        for (Request oldest = requestsInFlight.peek();
                oldest != null && oldest.result != null;
                oldest = requestsInFlight.peek()) {
            handleResponse(oldest.batch, oldest.result);
            requestsInFlight.remove();
        }
    }

    private void handleResponse(ProducedBatch batch, PartitionError result) {
        switch (result) {
            case NONE -> {
                consecutiveRaceCount = 0;
                while (!unacknowledged.getFirst().equals(batch)) {
                    CodeProbes.recordHit("client.implicit_acknowledgment");
                    history.recordImplicitAcknowledgment(unacknowledged.removeFirst());
                }
                unacknowledged.removeFirst();
            }
            case OUT_OF_ORDER_SEQUENCE_NUMBER, INVALID_PRODUCER_EPOCH -> {
                checkPromise(
                        !unacknowledged.getFirst().equals(batch),
                        "P3: %s is in sequence but got %s, which is fatal in librdkafka",
                        batch,
                        result);
                sequenceError = true;
                mustRetry = true;
            }
            default -> mustRetry = true;
        }
    }

    private long getNowMs() {
        return cluster.getScheduler().getNowMs();
    }

    private final class Request implements AppendCallback {
        private final ClientConnection target;
        private final ProducedBatch batch;

        /** As with the default settings, the socket timeout is twice the request's timeout. */
        private final long deadlineMs = getNowMs() + 2L * timeoutMs;

        private @Nullable PartitionError result;

        Request(ClientConnection target, ProducedBatch batch) {
            this.target = target;
            this.batch = batch;
        }

        /** Runs on the broker. */
        @Override
        public void onAppendComplete(PartitionError error, long baseOffset) {
            LOG.trace("Append of {} completed with {} at offset {}", batch, error, baseOffset);
            history.recordAppendResult(batch, error, baseOffset);
            target.sendResponse(() -> {
                result = error;
                handleResponses();
            });
        }
    }
}
