package io.runflat.simulator.workload;

import static io.runflat.simulator.check.Violations.checkPromise;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.common.RecordBatches;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.simulator.check.BatchStream;
import io.runflat.simulator.check.HistoryChecker;
import io.runflat.simulator.check.ProducedBatch;
import io.runflat.simulator.check.ProducerStateChecker;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.testkit.SimulatedProcess;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pipelines batches to one partition. After an error or a timeout it reconnects; an idempotent producer then resends its
 * unacknowledged batches, and any other abandons them.
 */
public final class ProducerClient extends SimulatedClient {
    private static final Logger LOG = LoggerFactory.getLogger(ProducerClient.class);
    private static final int MAX_IN_FLIGHT = 5;
    private static final int CALLBACK_GRACE_MS = 1_000;
    private static final int CHECK_STEP_MS = 50;

    private final HistoryChecker history;
    private final ClientMetadata metadata;
    private final boolean idempotent;
    private final int maxPaddingSize;
    private final int timeoutMs;
    private final Deque<ProducedBatch> unacknowledged = new ArrayDeque<>();
    private final Set<ProducedBatch> acknowledgedEarly = new HashSet<>();
    private @Nullable ClientConnection connection;
    private @Nullable BatchStream stream;
    private @Nullable ProducedBatch finalBatch;
    private long lastProgressMs;
    private boolean finished;

    public ProducerClient(
            SimulatedCluster cluster,
            HistoryChecker history,
            String topicName,
            int partitionIndex,
            boolean idempotent) {
        super(cluster, cluster.getConfig().produceIntervalMs());
        this.history = history;
        this.metadata = new ClientMetadata(cluster, topicName, partitionIndex);
        this.idempotent = idempotent;
        this.maxPaddingSize = cluster.getConfig().maxBatchBytes();
        this.timeoutMs = Randomness.drawLogUniform(random, 200, 3_000);
    }

    @Override
    public boolean isFinished() {
        return finished;
    }

    @Override
    void runStep() {
        boolean timedOut = !unacknowledged.isEmpty() && scheduler.getNowMs() - lastProgressMs > timeoutMs;
        if (connection == null || !connection.isOpen() || timedOut) {
            reconnect();
        }
        if (connection == null || stream == null) {
            return;
        }
        int batchCount =
                isFinishing() ? 1 - unacknowledged.size() : Randomness.drawLogUniform(random, 1, MAX_IN_FLIGHT);
        for (int count = 0; count < batchCount && unacknowledged.size() < MAX_IN_FLIGHT; count++) {
            ProducedBatch batch = history.createBatch(
                    stream,
                    Randomness.drawLogUniform(random, 1, 4),
                    Randomness.drawLogUniform(random, 1, maxPaddingSize),
                    SimulatedProcess.START_WALL_CLOCK_MS + scheduler.getNowMs());
            if (unacknowledged.isEmpty()) {
                lastProgressMs = scheduler.getNowMs();
            }
            unacknowledged.add(batch);
            finalBatch = isFinishing() ? batch : null;
            sendBatch(connection, batch);
        }
    }

    private void reconnect() {
        if (connection != null) {
            connection.close();
        }
        ClientConnection opened = metadata.openConnection(false);
        connection = opened;
        if (opened == null) {
            return;
        }
        lastProgressMs = scheduler.getNowMs();
        acknowledgedEarly.clear();
        if (!idempotent || stream == null || !stream.getPartitionId().equals(opened.getPartitionId())) {
            long producerId = idempotent ? random.nextLong(Long.MAX_VALUE) : RecordBatches.NO_PRODUCER_ID;
            stream = new BatchStream(opened.getPartitionId(), producerId);
            unacknowledged.clear();
        }
        unacknowledged.forEach(batch -> sendBatch(opened, batch));
    }

    private void sendBatch(ClientConnection target, ProducedBatch batch) {
        boolean oldest = batch.equals(unacknowledged.peek());
        target.sendRequest(partition -> appendBatch(target, partition, batch, oldest));
    }

    /** Runs on the broker. */
    private void appendBatch(ClientConnection target, Partition partition, ProducedBatch batch, boolean oldest) {
        long endOffset = partition.getLogEndOffset();
        boolean producerLost = oldest && ProducerStateChecker.isProducerUnknown(target.getBroker(), partition, batch);
        int arrivalEpoch = partition.getInfo().leaderEpoch();
        boolean[] completed = {false};
        ByteBuf bytes = batch.copyBytes();
        partition.append(bytes, 0, bytes.readableBytes(), timeoutMs, target.bindCallback((error, baseOffset) -> {
            LOG.trace("Append of {} completed with {} at offset {}", batch, error, baseOffset);
            checkPromise(!completed[0], "Progress: the append of %s completed twice", batch);
            completed[0] = true;
            history.recordAppendResult(batch, error, baseOffset);
            if (error == PartitionError.NONE && !idempotent) {
                // A duplicate may have been committed under an earlier setting.
                history.checkDurableCopies(batch, partition.getInfo().minInsyncReplicas());
            }
            int leaderEpoch = partition.getInfo().leaderEpoch();
            target.sendResponse(() -> {
                if (producerLost) {
                    history.checkLeaderIsDeposed(batch, "its producer is unknown", arrivalEpoch);
                }
                handleResponse(target, batch, error, oldest, leaderEpoch);
            });
        }));
        // The replica must not use the request's buffer after the call.
        bytes.setZero(0, bytes.capacity());
        checkPromise(
                partition.getInfo().isr().size() >= partition.getInfo().minInsyncReplicas()
                        || partition.getLogEndOffset() == endOffset,
                "P5: %s was appended with too few in-sync replicas: %s",
                batch,
                partition.getInfo());
        checkCompletion(target.getLoop(), batch, completed, timeoutMs + CALLBACK_GRACE_MS);
    }

    /** Counts in steps on the broker's loop, so that a pause of that loop uses up only one step. */
    private void checkCompletion(EventLoop loop, ProducedBatch batch, boolean[] completed, int remainingMs) {
        if (!completed[0]) {
            checkPromise(remainingMs > 0, "P5: the append of %s outlasted its timeout of %d ms", batch, timeoutMs);
            loop.scheduleMs(CHECK_STEP_MS, () -> checkCompletion(loop, batch, completed, remainingMs - CHECK_STEP_MS));
        }
    }

    private void handleResponse(
            ClientConnection source, ProducedBatch batch, PartitionError error, boolean oldest, int leaderEpoch) {
        switch (error) {
            case NONE -> acknowledgeBatch(batch);
            case OUT_OF_ORDER_SEQUENCE_NUMBER, INVALID_PRODUCER_EPOCH -> {
                if (oldest) {
                    history.checkLeaderIsDeposed(batch, "got " + error, leaderEpoch);
                }
                source.close();
            }
            default -> source.close();
        }
    }

    /** The window advances only from its oldest batch, as it would with responses in request order. */
    private void acknowledgeBatch(ProducedBatch batch) {
        lastProgressMs = scheduler.getNowMs();
        acknowledgedEarly.add(batch);
        while (!unacknowledged.isEmpty() && acknowledgedEarly.remove(unacknowledged.peek())) {
            finished = unacknowledged.remove().equals(finalBatch);
        }
    }

    @Override
    public String toString() {
        return (idempotent ? "idempotent" : "non-idempotent") + " producer of " + metadata;
    }
}
