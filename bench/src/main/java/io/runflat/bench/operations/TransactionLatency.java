package io.runflat.bench.operations;

import io.runflat.local.Tasks;
import io.runflat.local.Waits;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.function.IntToLongFunction;
import org.HdrHistogram.Histogram;

/**
 * Starts a transaction of {@link TransactionClients} every 100 ms, as Kafka Streams does. A record's latency lasts from
 * that intended start until the consumer has it.
 *
 * @param crashesCoordinator whether the coordinator's broker is killed after the first fifth, under the client's
 *     default backoff
 */
record TransactionLatency(int scheduledCount, boolean crashesCoordinator) implements Operation {
    private static final Duration INTERVAL = Duration.ofMillis(100);

    @Override
    public void runOperation(OperationContext context) {
        int transactionCount = context.scaleCount(scheduledCount);
        TransactionClients clients = new TransactionClients(
                context,
                1,
                transactionCount,
                crashesCoordinator ? TransactionClients.DEFAULT_BACKOFF_MS : TransactionClients.TUNED_BACKOFF_MS);
        int coordinatorId = context.findTransactionCoordinator(clients.getId(0));
        Histogram latenciesNanos = new Histogram(3);
        long startNanos = System.nanoTime();
        IntToLongFunction getDueNanos = number -> startNanos + number * INTERVAL.toNanos();
        Future<?> reader = Tasks.startTask(
                context.getName(),
                () -> clients.readRecords(number -> {
                    if (number > 0) {
                        latenciesNanos.recordValue(System.nanoTime() - getDueNanos.applyAsLong(number));
                    }
                }));
        long maxDurationNanos = 0;
        for (int number = 1; number <= transactionCount; number++) {
            Waits.sleepFor(Duration.ofNanos(Math.max(0, getDueNanos.applyAsLong(number) - System.nanoTime())));
            long beginNanos = System.nanoTime();
            if (crashesCoordinator && number == transactionCount / 5 + 1) {
                context.getCluster().killNode(coordinatorId);
            }
            clients.runTransaction(0, number);
            maxDurationNanos = Math.max(maxDurationNanos, System.nanoTime() - beginNanos);
        }
        context.waitForResult(reader);
        clients.checkOffsets();
        if (crashesCoordinator) {
            context.reportDuration("longest transaction", Duration.ofNanos(maxDurationNanos));
            context.getCluster().startNode(coordinatorId);
        } else {
            context.reportDuration("end-to-end p50", Duration.ofNanos(latenciesNanos.getValueAtPercentile(50)));
            context.reportDuration("end-to-end p99", Duration.ofNanos(latenciesNanos.getValueAtPercentile(99)));
        }
    }

    @Override
    public boolean needsWarmUp() {
        return false;
    }
}
