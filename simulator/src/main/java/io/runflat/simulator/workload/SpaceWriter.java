package io.runflat.simulator.workload;

import io.runflat.simulator.check.SpaceHistory;
import io.runflat.simulator.client.ClientPolicy;
import io.runflat.simulator.client.KafkaClient;
import io.runflat.simulator.client.TopicMetadata;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.testkit.SimulatedProcess;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Writes incompressible records with ascending timestamps to the first partition of a topic, one at a time and without
 * idempotence, so that a leader on a slow disk stays.
 */
public final class SpaceWriter extends SimulatedClient {
    public static final int KEY_COUNT = 8;

    private final SpaceHistory history;
    private final int valueBytes;
    private final KafkaClient client;
    private final TopicMetadata metadata;

    private long lastTimestampMs;
    private boolean inFlight;
    private boolean paused;

    public SpaceWriter(SimulatedCluster cluster, SpaceHistory history, int valueBytes, int meanIntervalMs) {
        super(cluster, meanIntervalMs);
        this.history = history;
        this.valueBytes = valueBytes;
        this.client = new KafkaClient(cluster, ClientPolicy.JAVA);
        this.metadata = new TopicMetadata(cluster, client, history.getTopicName(), () -> {});
    }

    public void setPaused(boolean isPaused) {
        paused = isPaused;
    }

    @Override
    public boolean isFinished() {
        return isFinishing() && !inFlight;
    }

    @Override
    void runStep() {
        int leaderId = metadata.findLeader(0);
        if (inFlight || paused || leaderId == KafkaClient.NO_BROKER) {
            return;
        }
        byte[] key = ByteBuffer.allocate(Integer.BYTES)
                .putInt(random.nextInt(KEY_COUNT))
                .array();
        byte[] value = new byte[valueBytes];
        random.nextBytes(value);
        long timestampMs = Math.max(lastTimestampMs + 1, SimulatedProcess.START_WALL_CLOCK_MS + scheduler.getNowMs());
        lastTimestampMs = timestampMs;
        MemoryRecords batch = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(timestampMs, key, value));
        int sizeBytes = batch.sizeInBytes();
        inFlight = true;
        client.sendRequest(
                leaderId,
                TransactionRecords.createRequest(client, metadata, 0, batch),
                ProduceResponseData.class,
                response -> {
                    inFlight = false;
                    var result = response == null ? null : TransactionRecords.getResult(response);
                    if (result != null && result.errorCode() == Errors.NONE.code()) {
                        history.recordAcknowledgment(new SpaceHistory.Acknowledgment(
                                result.baseOffset(), timestampMs, sizeBytes, scheduler.getNowMs()));
                    } else {
                        metadata.requestRefresh();
                    }
                });
    }

    @Override
    public String toString() {
        return "writer of " + history.getTopicName();
    }
}
