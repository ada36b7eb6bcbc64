package io.runflat.workload.load;

import io.runflat.local.CommandException;
import io.runflat.local.Tasks;
import io.runflat.local.Waits;
import io.runflat.workload.history.ViolationKind;
import io.runflat.workload.latency.LatencyRecorder;
import io.runflat.workload.report.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** The producers of a run, each with a sending thread. Owned by the run's main thread. */
final class Producers implements AutoCloseable {
    private final RunContext context;
    private final List<LoadProducer> producers = new ArrayList<>();
    private final List<Future<?>> tasks = new ArrayList<>();
    private long retryCount;

    Producers(RunContext context) {
        this.context = context;
    }

    void createProducers() {
        LoadOptions options = context.options();
        ZipfKeys keys = new ZipfKeys(options.keyCount, options.zipfExponent);
        for (int index = 0; index < options.producerCount; index++) {
            producers.add(new LoadProducer(context, index, keys));
        }
    }

    void sendBacklog() {
        LoadOptions options = context.options();
        long recordCount =
                Math.ceilDiv(options.backlogBytes, options.recordSize * options.shardCount * producers.size());
        startThreads(producer -> producer.sendBacklog(recordCount));
        tasks.forEach(Tasks::joinTask);
        if (sumCounts(producer -> producer.failedCount.sum()) > 0) {
            throw new CommandException(
                    "Writing the backlog failed: " + context.clients().getErrors());
        }
    }

    void startSchedule(Duration warmUp) {
        startThreads(producer -> producer.sendScheduledRecords(warmUp));
    }

    /** Waits for the outcome of every send and closes the producers; no progress is a violation. */
    void drainProducers() {
        tasks.forEach(Tasks::joinTask);
        if (!Waits.waitUntilZero(context.clients().getTimeout(), () -> sumCounts(LoadProducer::countOutstanding))) {
            reportUnavailable(sumCounts(LoadProducer::countOutstanding) + " sends got no answer");
        } else if (sumCounts(producer -> producer.acknowledgedCount.sum()) == 0) {
            reportUnavailable("no send was acknowledged");
        }
        retryCount = sumCounts(producer -> (long) producer.readMetric("record-retry-total"));
        close();
    }

    /** Returns how long {@code send} has waited for the cluster: for buffer space or for metadata. */
    long readBlockedNs() {
        return sumCounts(producer -> (long) (producer.readMetric("bufferpool-wait-time-ns-total")
                + producer.readMetric("metadata-wait-time-ns-total")));
    }

    List<LatencyRecorder> getRecorders(Function<LoadProducer, LatencyRecorder> selector) {
        return producers.stream().map(selector).toList();
    }

    Traffic summarizeTraffic() {
        return new Traffic(
                sumCounts(producer -> producer.acknowledgedCount.sum()),
                sumCounts(producer -> producer.failedCount.sum()),
                sumCounts(producer -> producer.unsentCount.sum()),
                retryCount,
                0,
                context.clients().getErrors());
    }

    @Override
    public void close() {
        tasks.forEach(task -> task.cancel(true));
        producers.forEach(LoadProducer::closeProducer);
    }

    private void startThreads(Consumer<LoadProducer> work) {
        tasks.clear();
        producers.forEach(
                producer -> tasks.add(Tasks.startTask("producer-" + tasks.size(), () -> work.accept(producer))));
    }

    private long sumCounts(ToLongFunction<LoadProducer> count) {
        return producers.stream().mapToLong(count).sum();
    }

    private void reportUnavailable(String description) {
        context.history().getViolations().addViolation(ViolationKind.UNAVAILABLE, description);
    }
}
