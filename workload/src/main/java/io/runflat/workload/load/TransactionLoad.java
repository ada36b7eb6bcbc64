package io.runflat.workload.load;

import io.runflat.local.CommandException;
import io.runflat.local.Tasks;
import io.runflat.local.Waits;
import io.runflat.workload.history.TransactionChecker;
import io.runflat.workload.history.ViolationKind;
import io.runflat.workload.report.Latency;
import io.runflat.workload.report.TransactionReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/** Runs transactions in a topic of their own during the measured period, and checks them. Owned by the run's thread. */
final class TransactionLoad implements AutoCloseable {
    static final int PARTITION_COUNT = 6;

    private static final Duration QUERY_INTERVAL = Duration.ofMillis(100);
    private static final Map<String, String> COMPACTION_SETTINGS = Map.of(
            "cleanup.policy", "compact",
            "segment.ms", "2000",
            "min.cleanable.dirty.ratio", "0.01",
            "delete.retention.ms", "5000");

    private final RunContext context;
    private final TopicAdmin admin;
    private final String topic;
    private final TransactionChecker checker;
    private final List<TransactionalLoadProducer> producers;
    private final TransactionReader tailReader;
    private final List<Future<?>> producerTasks = new ArrayList<>();
    private final List<Future<?>> readerTasks = new ArrayList<>();
    private volatile boolean isStopRequested;

    /** Creates the topic. */
    TransactionLoad(RunContext context, TopicAdmin admin) {
        TransactionOptions options = context.options().transactions;
        this.context = context;
        this.admin = admin;
        this.topic = context.history().getSettings().topic() + "-transactions";
        this.checker = new TransactionChecker(
                PARTITION_COUNT, options.isCompacted, context.history().getViolations());
        this.producers = IntStream.range(0, options.producerCount)
                .mapToObj(index -> new TransactionalLoadProducer(context, checker, topic, topic + "-" + index))
                .toList();
        this.tailReader = new TransactionReader("the tail reader", context, checker, listPartitions());
        admin.createFurtherTopic(topic, PARTITION_COUNT, options.isCompacted ? COMPACTION_SETTINGS : Map.of());
    }

    /** Call once the measured period is scheduled. */
    void startTransactions() {
        producers.forEach(producer -> producerTasks.add(
                Tasks.startTask(producer.getTransactionalId(), () -> reportUnavailability(producer::runTransactions))));
        readerTasks.add(Tasks.startTask("transaction-reader", () -> tailReader.readUntil(() -> isStopRequested)));
        readerTasks.add(Tasks.startTask("transaction-queries", () -> reportUnavailability(this::repeatQueries)));
    }

    /** Call after all faults have ended. */
    void verifyTransactions() {
        producerTasks.forEach(Tasks::joinTask);
        isStopRequested = true;
        readerTasks.forEach(Tasks::joinTask);
        reportUnavailability(() -> {
            new TransactionReader("the read-back", context, checker, listPartitions())
                    .readUpTo(admin.fetchEndOffsets(listPartitions(), IsolationLevel.READ_UNCOMMITTED));
            producers.forEach(this::checkGroupOffset);
            checker.checkCompleteHistory();
        });
    }

    /** Call after {@link #verifyTransactions}. */
    TransactionReport summarizeTransactions() {
        return new TransactionReport(
                producers.stream()
                        .mapToLong(TransactionalLoadProducer::getAbortedCount)
                        .sum(),
                producers.stream()
                        .mapToLong(TransactionalLoadProducer::getFailedCount)
                        .sum(),
                Latency.summarizeHistograms(producers.stream().map(TransactionalLoadProducer::getLatencies)),
                Latency.summarizeHistogram(tailReader.getLatencies()));
    }

    @Override
    public void close() {
        isStopRequested = true;
        producerTasks.forEach(task -> task.cancel(true));
        readerTasks.forEach(task -> task.cancel(true));
    }

    private void repeatQueries() {
        for (int round = 0; !isStopRequested; round++) {
            checkGroupOffset(producers.get(round % producers.size()));
            long[] minOffsets = IntStream.range(0, PARTITION_COUNT)
                    .mapToLong(checker::getMinStableOffset)
                    .toArray();
            long[] offsets = admin.fetchEndOffsets(listPartitions(), IsolationLevel.READ_COMMITTED);
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                checker.checkStableOffset(partition, minOffsets[partition], offsets[partition]);
            }
            Waits.sleepFor(QUERY_INTERVAL);
        }
    }

    private void checkGroupOffset(TransactionalLoadProducer producer) {
        String groupId = producer.getTransactionalId();
        long minOffset = checker.getMinGroupOffset(groupId);
        long offset = admin.fetchStableOffset(groupId, new TopicPartition(topic, 0))
                .orElse(TransactionChecker.NO_GROUP_OFFSET);
        checker.checkGroupOffset(groupId, minOffset, offset);
    }

    private void reportUnavailability(Runnable action) {
        try {
            action.run();
        } catch (CommandException e) {
            context.history().getViolations().addViolation(ViolationKind.UNAVAILABLE, topic + ": " + e.getMessage());
        }
    }

    private List<TopicPartition> listPartitions() {
        return IntStream.range(0, PARTITION_COUNT)
                .mapToObj(partition -> new TopicPartition(topic, partition))
                .toList();
    }
}
