package io.runflat.simulator.workload;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.common.CodeProbes;
import io.runflat.metadata.PartitionInfo;
import io.runflat.simulator.check.BatchStream;
import io.runflat.simulator.check.ProducedBatch;
import io.runflat.simulator.check.ProducerStateChecker;
import io.runflat.simulator.check.WaitChecker;
import io.runflat.simulator.client.ClientPolicy;
import io.runflat.simulator.client.ClientPolicy.RetryMode;
import io.runflat.simulator.client.KafkaClient;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.Scenario;
import io.runflat.simulator.cluster.SimulationConfig;
import io.runflat.testkit.SimulatedProcess;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The batches of one {@link ProducerClient} for one partition, from their creation to their last response. */
final class ProducerPartition {
    private static final Logger LOG = LoggerFactory.getLogger(ProducerPartition.class);
    private static final int MAX_BURST_COUNT = 5;
    private static final int MAX_UNACKNOWLEDGED_COUNT = 8;
    private static final int MAX_CONSECUTIVE_RACE_COUNT = 2;
    private static final int MAX_TRANSIT_MS = 90;
    private static final int LARGE_BATCH_ONE_IN = 400;

    record Attempt(int partitionIndex, int brokerId, ProducedBatch batch) {}

    private final ProducerClient producer;
    private final ClientPolicy policy;
    private final RetryMode retryMode;
    private final SimulationConfig config;
    private final RandomGenerator random;
    private final int index;
    private final BatchStream stream;
    private final WaitChecker waitChecker;

    /** In the order of creation. */
    private final List<ProducedBatch> unacknowledged = new ArrayList<>();

    /** The unacknowledged batches that are not in flight, in the order of sending. */
    private final List<ProducedBatch> queue = new ArrayList<>();

    private @Nullable ProducedBatch finalBatch;
    private int lastBrokerId = KafkaClient.NO_BROKER;
    private int inFlightCount;

    /** The broker of each attempt in flight. */
    private final List<Integer> inFlightBrokerIds = new ArrayList<>();

    private int consecutiveRaceCount;
    private long retryTimeMs;
    private boolean lastResponseSucceeded;
    private boolean draining;
    private boolean renumberingRequired;

    ProducerPartition(ProducerClient producer, int index) {
        this.producer = producer;
        this.policy = producer.policy;
        this.retryMode = policy.getRetryMode(producer.idempotent);
        this.config = producer.cluster.getConfig();
        this.random = producer.random;
        this.index = index;
        this.stream = producer.history.createStream(producer.metadata.getTopicName(), index, producer.toString());
        this.waitChecker = new WaitChecker(producer.cluster, stream);
    }

    boolean isFinished() {
        return finalBatch != null && isIdle();
    }

    boolean isIdle() {
        return unacknowledged.isEmpty() && inFlightCount == 0;
    }

    boolean hasRequestsInFlight() {
        return inFlightCount > 0;
    }

    void restartSequence() {
        stream.restartSequence();
        lastResponseSucceeded = false;
    }

    void requireRenumbering() {
        renumberingRequired = true;
    }

    void createBatches() {
        waitChecker.checkWait();
        int count = producer.isFinishing() ? 1 : Randomness.drawLogUniform(random, 1, MAX_BURST_COUNT);
        for (; count > 0 && unacknowledged.size() < MAX_UNACKNOWLEDGED_COUNT && finalBatch == null; count--) {
            ProducedBatch batch = producer.history.createBatch(
                    stream,
                    Randomness.drawLogUniform(random, 1, 4),
                    Randomness.drawLogUniform(random, 1, config.maxBatchBytes()),
                    drawTimestampMs(),
                    random.nextInt(LARGE_BATCH_ONE_IN) == 0);
            unacknowledged.add(batch);
            queue.add(batch);
            finalBatch = producer.isFinishing() ? batch : null;
        }
    }

    /** Returns the next batch to send, or null if the policy allows none now. */
    @Nullable
    Attempt pollAttempt() {
        if (queue.isEmpty() || getNowMs() < retryTimeMs) {
            return null;
        }
        int brokerId = producer.metadata.findLeader(index);
        boolean leaderChanged = brokerId != lastBrokerId;
        draining = hasRequestsInFlight() && (draining || (leaderChanged && retryMode == RetryMode.AFTER_DRAIN));
        if (brokerId == KafkaClient.NO_BROKER
                || !canSend(brokerId, leaderChanged)
                || !producer.client.requireReadyConnection(brokerId)) {
            return null;
        }
        if (renumberingRequired) {
            renumberingRequired = false;
            stream.startEpoch(producer.getProducerId(), producer.getProducerEpoch());
            unacknowledged.stream().filter(ProducedBatch::isEncoded).forEach(stream::encodeBatch);
        }
        if (leaderChanged && retryMode == RetryMode.IN_ORDER) {
            // librdkafka does not wait for the responses of the former leader, so later batches can pass those in
            // flight.
            unacknowledged.stream().filter(other -> !queue.contains(other)).forEach(ProducedBatch::permitOvertaking);
        }
        ProducedBatch batch = queue.remove(leaderChanged && drawRequeueRace() ? 1 : 0);
        boolean oldest = batch.equals(unacknowledged.getFirst());
        if (!batch.isEncoded()) {
            if (oldest && producer.idempotent) {
                stream.startEpoch(producer.getProducerId(), producer.getProducerEpoch());
            }
            stream.encodeBatch(batch);
        }
        checkBarrierAssumptions(batch, leaderChanged);
        inFlightCount++;
        inFlightBrokerIds.add(brokerId);
        lastBrokerId = brokerId;
        lastResponseSucceeded &= !leaderChanged;
        if (oldest) {
            ProducerStateChecker.checkReplicas(
                    producer.cluster.getBrokers(), producer.history.getCorruptPages(), batch);
        }
        return new Attempt(index, brokerId, batch);
    }

    /** A null {@code result} stands for a timeout or a disconnect. */
    void handleResult(Attempt attempt, @Nullable PartitionProduceResponse result) {
        ProducedBatch batch = attempt.batch();
        Errors error = result == null ? Errors.NETWORK_EXCEPTION : Errors.forCode(result.errorCode());
        LOG.trace("Broker {} answers {} with {}", attempt.brokerId(), batch, error);
        inFlightCount--;
        inFlightBrokerIds.remove(Integer.valueOf(attempt.brokerId()));
        boolean hinted = false;
        if (result != null) {
            producer.history.recordProduceResult(batch, error, result.baseOffset());
            hinted = producer.metadata.applyHint(
                    index,
                    result.currentLeader().leaderId(),
                    result.currentLeader().leaderEpoch());
        }
        boolean oldest = batch.equals(unacknowledged.getFirst());
        if (policy == ClientPolicy.FRANZ_GO && !oldest) {
            // franz-go ignores every result behind a failed batch, and sends those batches again.
            requeueBatch(batch);
            return;
        }
        checkPromise(
                error != Errors.DUPLICATE_SEQUENCE_NUMBER || policy == ClientPolicy.JAVA,
                "P1: %s got %s, although only the Java client is known to have unique sequences",
                batch,
                error);
        lastResponseSucceeded = error == Errors.NONE;
        switch (error) {
            case NONE, DUPLICATE_SEQUENCE_NUMBER -> acknowledgeBatch(batch);
            case OUT_OF_ORDER_SEQUENCE_NUMBER, UNKNOWN_PRODUCER_ID, INVALID_PRODUCER_EPOCH ->
                handleSequenceError(batch, error, oldest);
            default -> {
                checkPromise(error.exception() instanceof RetriableException, "P5: %s got %s", batch, error);
                if (result != null && policy.refreshesMetadataAfter(error)) {
                    producer.metadata.requestRefresh();
                }
                retryBatch(batch, hinted);
            }
        }
    }

    /**
     * The barrier assumes that a batch reaches its broker in time, that a client never returns to an earlier leader,
     * and that it does not leave a broker that leads again.
     */
    private void checkBarrierAssumptions(ProducedBatch batch, boolean leaderChanged) {
        PartitionInfo info =
                producer.cluster.getCommittedImage().findPartition(producer.metadata.getPartitionId(index));
        if (producer.metadata.ignoresLeaderEpochs() || producer.cluster.getMaxDelaySpikeMs() > MAX_TRANSIT_MS) {
            batch.exemptFromBarrier();
        }
        if (leaderChanged && info != null && info.leader() == lastBrokerId) {
            unacknowledged.stream().filter(ProducedBatch::isEncoded).forEach(ProducedBatch::exemptFromBarrier);
        }
    }

    private boolean canSend(int brokerId, boolean leaderChanged) {
        // Without idempotence, the limit is that of a connection.
        int limitedCount = producer.idempotent ? inFlightCount : Collections.frequency(inFlightBrokerIds, brokerId);
        ProducedBatch next = queue.getFirst();
        boolean waitsForOlderBatch =
                retryMode == RetryMode.ONE_AT_A_TIME && next.isEncoded() && !next.equals(unacknowledged.getFirst());
        return !draining
                && !waitsForOlderBatch
                && !(renumberingRequired && hasRequestsInFlight())
                && limitedCount
                        < policy.getMaxInFlightCount(producer.idempotent, lastResponseSucceeded && !leaderChanged);
    }

    /**
     * In librdkafka, the thread of the old leader counts a request as complete before it requeues the batch, so the
     * thread of the new leader can send the next batch without it.
     */
    private boolean drawRequeueRace() {
        if (policy != ClientPolicy.LIBRDKAFKA
                || !producer.idempotent
                || queue.size() < 2
                || !queue.get(1).isEncoded()
                || consecutiveRaceCount == MAX_CONSECUTIVE_RACE_COUNT
                || random.nextBoolean()) {
            return false;
        }
        CodeProbes.recordHit("client.oldest_batch_overtaken");
        consecutiveRaceCount++;
        draining = true;
        return true;
    }

    private void acknowledgeBatch(ProducedBatch batch) {
        consecutiveRaceCount = 0;
        waitChecker.recordSuccess();
        // Idempotent librdkafka takes a success as the acknowledgment of all earlier batches.
        while (policy == ClientPolicy.LIBRDKAFKA
                && producer.idempotent
                && !unacknowledged.getFirst().equals(batch)) {
            CodeProbes.recordHit("client.implicit_acknowledgment");
            ProducedBatch earlier = unacknowledged.removeFirst();
            queue.remove(earlier);
            producer.history.recordAcknowledgmentWithoutOffset(earlier, "the success of a later batch");
        }
        unacknowledged.remove(batch);
    }

    private void handleSequenceError(ProducedBatch batch, Errors error, boolean oldest) {
        if (policy == ClientPolicy.JAVA && !oldest) {
            retryBatch(batch, false);
            return;
        }
        producer.history.checkSequenceErrorIsJustified(batch, error);
        switch (policy) {
            case SARAMA -> failBatch(batch);
            case LIBRDKAFKA -> {
                producer.drainAndBumpEpoch();
                retryBatch(batch, false);
            }
            case JAVA, FRANZ_GO -> {
                producer.bumpEpoch();
                requireRenumbering();
                retryBatch(batch, false);
            }
        }
    }

    private void retryBatch(ProducedBatch batch, boolean skipsBackoff) {
        if (batch.getAttemptCount() >= policy.getMaxAttemptCount()) {
            failBatch(batch);
            return;
        }
        requeueBatch(batch);
        // Stock clients add a jitter of 20%.
        long backoffMs = skipsBackoff ? 0 : Math.round(policy.getRetryBackoffMs() * random.nextDouble(0.8, 1.2));
        retryTimeMs = getNowMs() + backoffMs;
        producer.scheduler.scheduleMs(backoffMs, producer::sendBatches);
    }

    private void requeueBatch(ProducedBatch batch) {
        queue.addFirst(batch);
        if (retryMode != RetryMode.NEWEST_FIRST) {
            queue.sort(Comparator.comparingInt(unacknowledged::indexOf));
        }
        draining = retryMode == RetryMode.AFTER_DRAIN;
    }

    private void failBatch(ProducedBatch batch) {
        CodeProbes.recordHit("client.send_failed");
        unacknowledged.remove(batch);
        finalBatch = batch.equals(finalBatch) ? null : finalBatch;
        if (producer.idempotent) {
            producer.bumpEpoch();
        }
        producer.scheduler.scheduleMs(0, producer::sendBatches);
    }

    private long drawTimestampMs() {
        long nowMs = SimulatedProcess.START_WALL_CLOCK_MS + getNowMs();
        return config.scenario() == Scenario.TIME_RETENTION && random.nextBoolean()
                ? nowMs + random.nextLong(-3 * config.retentionMs(), config.retentionMs() / 8)
                : nowMs;
    }

    private long getNowMs() {
        return producer.scheduler.getNowMs();
    }
}
