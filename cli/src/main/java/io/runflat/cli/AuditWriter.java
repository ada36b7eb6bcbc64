package io.runflat.cli;

import io.runflat.common.Clock;
import io.runflat.common.audit.AuditEvent;
import io.runflat.common.audit.AuditLog;
import io.runflat.common.audit.Caller;
import java.io.PrintStream;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Prints audit events on its own thread. Attempts are rate-limited and may use only a part of the queue, so they never
 * displace a change. A change is dropped, and counted, only while the output is stalled and the queue is full.
 */
final class AuditWriter implements AuditLog.Sink {
    private static final int ATTEMPT_CAPACITY_DIVISOR = 8;
    private static final long POLL_TIMEOUT_MS = 200;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

    private final PrintStream output;
    private final int nodeId;
    private final long capacityBytes;
    private final Clock clock;
    private final AttemptLimiter limiter = new AttemptLimiter();
    private final BlockingQueue<String> lines = new LinkedBlockingQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicLong droppedChangeCount = new AtomicLong();
    private final Thread thread = Thread.ofPlatform().daemon().name("audit-log").unstarted(this::printLines);
    private volatile boolean isClosed;

    AuditWriter(PrintStream output, int nodeId, long capacityBytes, Clock clock) {
        this.output = output;
        this.nodeId = nodeId;
        this.capacityBytes = capacityBytes;
        this.clock = clock;
    }

    void start() {
        thread.start();
    }

    @Override
    public void addEvent(AuditEvent event, boolean isChange) {
        if (isChange && queuedBytes.get() >= capacityBytes) {
            droppedChangeCount.incrementAndGet();
        } else if (isChange
                || limiter.admitAttempt(
                        event.getCaller(), queuedBytes.get() < capacityBytes / ATTEMPT_CAPACITY_DIVISOR)) {
            String line = formatLine(event);
            queuedBytes.addAndGet(line.length());
            lines.add(line);
        }
    }

    /** Waits a bounded time for the queued lines. */
    void close() {
        isClosed = true;
        // Ends the thread's wait for a line.
        lines.add("");
        try {
            thread.join(CLOSE_TIMEOUT);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void printLines() {
        long windowStartMs = clock.getMonotonicMs();
        try {
            while (!isClosed || !lines.isEmpty()) {
                String line = lines.poll(POLL_TIMEOUT_MS, TimeUnit.MILLISECONDS);
                if (line != null) {
                    output.print(line);
                    queuedBytes.addAndGet(-line.length());
                }
                if (clock.getMonotonicMs() - windowStartMs >= AttemptLimiter.WINDOW_MS) {
                    windowStartMs = clock.getMonotonicMs();
                    printOmissions();
                }
            }
            printOmissions();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void printOmissions() {
        limiter.endWindow().forEach((caller, count) -> printCount("suppressed", caller, count));
        printCount("dropped", AttemptLimiter.OTHER_CALLERS, droppedChangeCount.getAndSet(0));
    }

    private void printCount(String type, Caller caller, long count) {
        if (count > 0) {
            output.print(formatLine(new AuditEvent(type, caller).addField("count", count)));
        }
    }

    private String formatLine(AuditEvent event) {
        return event.formatLine(Instant.ofEpochMilli(clock.getWallClockMs()), nodeId) + "\n";
    }
}
