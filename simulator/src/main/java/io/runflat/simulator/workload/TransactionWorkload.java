package io.runflat.simulator.workload;

import io.runflat.common.CodeProbes;
import io.runflat.simulator.check.HistoryChecker;
import io.runflat.simulator.client.ClientPolicy;
import io.runflat.simulator.cluster.FaultType;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.workload.history.TransactionChecker;
import io.runflat.workload.history.Violations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The clients of the topic with transactions. Producers replace each other, also while the predecessor still runs.
 * After the faults, each slot commits once more, and then all offsets and records are read again.
 */
public final class TransactionWorkload extends SimulatedClient {
    private static final long STEP_INTERVAL_MS = 15;
    private static final int REPLACE_ONE_IN = 250;
    private static final int TRIM_ONE_IN = 400;

    final HistoryChecker history;
    final TransactionChecker checker;
    final TransactionRecords records;
    final String topicName;

    /** One request in this many is delayed. */
    final int delayOneIn;

    /** The current producer of each slot. */
    private final List<TransactionalProducerClient> producers = new ArrayList<>();

    /** Replaced producers that have not noticed it. */
    private final List<TransactionalProducerClient> zombies = new ArrayList<>();

    private final Map<String, Initializations> initializationsById = new HashMap<>();
    private final List<StableOffsetReader> offsetReaders = new ArrayList<>();
    private final List<CommittedReader> readers;
    private final PlainWriter plainWriter;
    private final boolean isCompacted;
    private boolean finished;

    /** The InitProducerId requests without a producer ID that were sent for one transactional ID. */
    static final class Initializations {
        int requestCount;
        int successCount;
    }

    public TransactionWorkload(SimulatedCluster cluster, HistoryChecker history, boolean isCompacted) {
        super(cluster, STEP_INTERVAL_MS);
        this.history = history;
        this.isCompacted = isCompacted;
        this.topicName = HistoryChecker.getTransactionTopicName(isCompacted);
        Violations violations = new Violations();
        violations.setExampleListener(example -> {
            throw new AssertionError("Transactions: " + example);
        });
        int partitionCount = cluster.getConfig().partitionsPerTopic();
        this.checker = new TransactionChecker(partitionCount, isCompacted, violations);
        this.records =
                new TransactionRecords(checker, random, cluster.getConfig().maxBatchBytes());
        this.delayOneIn = Randomness.drawLogUniform(random, 8, 1_000);
        this.plainWriter = new PlainWriter(this);
        this.readers = IntStream.range(0, partitionCount)
                .mapToObj(index -> new CommittedReader(this, index))
                .toList();
        for (int count = random.nextInt(1, 5); count > 0; count--) {
            producers.add(createProducer(addTransactionalId()));
        }
    }

    public String getTopicName() {
        return topicName;
    }

    @Override
    public boolean isFinished() {
        return finished;
    }

    @Override
    void runStep() {
        zombies.removeIf(TransactionalProducerClient::isStopped);
        if (isFinishing()) {
            zombies.forEach(TransactionalProducerClient::stopProducer);
        } else if (random.nextInt(REPLACE_ONE_IN) == 0) {
            interruptProducer(Randomness.pickElement(random, producers));
        }
        producers.replaceAll(producer -> producer.isStopped() || zombies.contains(producer)
                ? createProducer(
                        producer.isStopped() && random.nextBoolean() ? addTransactionalId() : producer.transactionalId)
                : producer);
        producers.forEach(TransactionalProducerClient::runStep);
        zombies.forEach(TransactionalProducerClient::runStep);
        if (!isFinishing()) {
            plainWriter.runStep();
            trimLog();
        }
        runReaders();
    }

    private void runReaders() {
        boolean areWritesDone =
                !plainWriter.isInFlight() && producers.stream().allMatch(TransactionalProducerClient::isFinished);
        readers.forEach(reader -> reader.runStep(areWritesDone));
        if (!readers.stream().allMatch(CommittedReader::isFinished)) {
            Randomness.pickElement(random, offsetReaders).fetchOffset(false);
            return;
        }
        offsetReaders.forEach(reader -> reader.fetchOffset(true));
        if (offsetReaders.stream().allMatch(StableOffsetReader::isFinished)) {
            checker.checkCompleteHistory();
            finished = true;
        }
    }

    private void interruptProducer(TransactionalProducerClient producer) {
        if (random.nextBoolean()) {
            CodeProbes.recordHit("client.transactional_zombie");
            zombies.add(producer);
        } else {
            producer.stopProducer();
        }
    }

    private void trimLog() {
        if (!isCompacted
                && cluster.getConfig().faultTypes().contains(FaultType.LOG_TRIM)
                && random.nextInt(TRIM_ONE_IN) == 0) {
            new RecordDeleter(cluster, history, random)
                    .deleteRecords(Randomness.pickElement(random, readers).getPartitionId());
        }
    }

    private String addTransactionalId() {
        String transactionalId = "id" + offsetReaders.size();
        offsetReaders.add(new StableOffsetReader(this, transactionalId));
        return transactionalId;
    }

    private TransactionalProducerClient createProducer(String transactionalId) {
        return new TransactionalProducerClient(
                this,
                transactionalId,
                random.nextBoolean() ? ClientPolicy.JAVA : ClientPolicy.LIBRDKAFKA,
                initializationsById.computeIfAbsent(transactionalId, _ -> new Initializations()));
    }

    @Override
    public String toString() {
        return "transaction workload with " + producers + ", " + readers + " and the unfinished "
                + offsetReaders.stream().filter(reader -> !reader.isFinished()).toList();
    }
}
