package io.runflat.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.runflat.common.Clock;
import io.runflat.common.EventLoop;
import io.runflat.common.LatencyHistogram;
import io.runflat.common.ScheduledTask;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class MetricsCollectorTest {
    @Test
    void labelTextIsEscapedAndBounded() {
        String prefix = "x".repeat(30_000);
        List<String> lines = collectLines(scrape -> {
            for (String groupId : List.of("a\"} 1\nforged 2\\", prefix + 1, prefix + 2)) {
                scrape.addValue(Metric.GROUP_COMMITTED_OFFSET, 7, groupId, "events", 0);
            }
        });
        assertThat(lines)
                .filteredOn(line -> line.startsWith("runflat_group"))
                .hasSize(3)
                .allMatch(line -> line.length() < 400)
                .contains(
                        "runflat_group_committed_offset{group=\"a\\\"} 1\\nforged 2\\\\\",partition=\"0\",topic=\"events\"} 7.0");
        assertThat(lines).noneMatch(line -> line.startsWith("forged"));
    }

    /** "Aa" and "BB" have the same {@link String#hashCode}. */
    @Test
    void longGroupIdsWithOneHashCodeHaveSeparateSeries() {
        String prefix = "x".repeat(255);
        List<String> lines = collectLines(scrape -> {
            scrape.addValue(Metric.GROUP_COMMITTED_OFFSET, 1, prefix + "Aa", "events", 0);
            scrape.addValue(Metric.GROUP_COMMITTED_OFFSET, 2, prefix + "BB", "events", 0);
        });
        assertThat(lines).filteredOn(line -> line.startsWith("runflat_group")).hasSize(2);
    }

    @Test
    void histogramBucketsAreCumulativeAndIncludeTheirBound() {
        LatencyHistogram histogram = new LatencyHistogram();
        List.of(50_000_000L, 50_000_001L, 60_000_000_000L).forEach(histogram::recordNanos);
        assertThat(collectLines(scrape -> scrape.addHistogram(Metric.COMMIT_DURATION_SECONDS, histogram)))
                .contains(
                        "runflat_commit_duration_seconds_bucket{le=\"0.025\"} 0",
                        "runflat_commit_duration_seconds_bucket{le=\"0.05\"} 1",
                        "runflat_commit_duration_seconds_bucket{le=\"10.0\"} 2",
                        "runflat_commit_duration_seconds_count 3",
                        "runflat_commit_duration_seconds_sum 60.100000001");
    }

    @Test
    void blockedLoopLeavesTheRestOfTheScrape() {
        EventLoop stoppedLoop = new ManualLoop(Clock.SYSTEM, new ArrayList<>());
        assertThat(collectLines(scrape -> {
                    assertThat(scrape.getQueries().queryLoop(stoppedLoop, () -> 1))
                            .isEmpty();
                    scrape.addFlag(Metric.READY, true);
                }))
                .contains("runflat_ready 1.0", "runflat_scrape_incomplete{reason=\"timeout\"} 1.0");
    }

    @Test
    void queuedRequestsShareOneCollection() {
        List<Runnable> tasks = new ArrayList<>();
        MetricsCollector collector = new MetricsCollector(tasks::add);
        CompletableFuture<byte[]> first = collector.collectText();
        assertThat(collector.collectText()).isSameAs(first);
        tasks.removeFirst().run();
        assertThat(collector.collectText()).isNotSameAs(first);
    }

    @Test
    void operationMeterReportsTheOldestUnfinishedOperation() {
        ManualClock clock = new ManualClock();
        OperationMeter meter = new OperationMeter(clock);
        long first = meter.startOperation();
        long simultaneous = meter.startOperation();
        clock.nowNanos += 10;
        long last = meter.startOperation();
        clock.nowNanos += 5;
        meter.endOperation(first);
        assertThat(meter.getOldestAgeNanos()).isEqualTo(15);
        meter.endOperation(simultaneous);
        assertThat(meter.getOldestAgeNanos()).isEqualTo(5);
        meter.endOperation(last);
        assertThat(meter.getOldestAgeNanos()).isZero();
        assertThat(meter.getLatencies().getSumNanos()).isEqualTo(35);
    }

    @Test
    void recordingAllocatesNothing() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        OperationMeter meter = new OperationMeter(Clock.SYSTEM);
        meter.endOperation(meter.startOperation());
        int operationCount = 100_000;
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        for (int index = 0; index < operationCount; index++) {
            meter.endOperation(meter.startOperation());
        }
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(operationCount);
    }

    @Test
    void loopThatRunsNoTimerFailsLiveness() {
        ManualClock clock = new ManualClock();
        List<Runnable> timers = new ArrayList<>();
        EventLoopMonitor monitor = EventLoopMonitor.start("shard-0", new ManualLoop(clock, timers));
        clock.nowNanos += TimeUnit.SECONDS.toNanos(29);
        assertThat(monitor.findLivenessProblem()).isEmpty();
        clock.nowNanos += TimeUnit.SECONDS.toNanos(2);
        assertThat(monitor.findLivenessProblem()).contains("event loop shard-0 has not run for 30900 ms");
        timers.removeFirst().run();
        assertThat(monitor.findLivenessProblem()).isEmpty();
        assertThat(collectLines(monitor)).contains("runflat_event_loop_delay_seconds_sum{loop=\"shard-0\"} 30.9");
    }

    private static List<String> collectLines(MetricSource source) {
        MetricsCollector collector = new MetricsCollector(Runnable::run);
        collector.addSource(source);
        return new String(collector.collectText().join(), StandardCharsets.UTF_8)
                .lines()
                .toList();
    }

    private static final class ManualClock implements Clock {
        long nowNanos;

        @Override
        public long getMonotonicNanos() {
            return nowNanos;
        }

        @Override
        public long getWallClockMs() {
            return 0;
        }
    }

    /** Runs nothing by itself. */
    private record ManualLoop(Clock clock, List<Runnable> tasks) implements EventLoop {
        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }

        @Override
        public ScheduledTask scheduleNanos(long delayNanos, Runnable task) {
            tasks.add(task);
            return () -> {};
        }

        @Override
        public Clock getClock() {
            return clock;
        }
    }
}
