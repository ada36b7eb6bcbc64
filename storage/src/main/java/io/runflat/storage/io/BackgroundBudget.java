package io.runflat.storage.io;

import io.runflat.common.Clock;
import io.runflat.common.EventLoop;
import io.runflat.common.TokenBucket;
import io.runflat.storage.BackgroundLimit;
import io.runflat.storage.BackgroundLimit.Reason;
import io.runflat.storage.WorkClass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The one rate limit of all background work on a directory. {@link CongestionController} sets the rate, and waiting
 * classes share it by weighted fair queueing, so none starves. Each requester bounds its own number of waiting
 * requests. Thread-safe.
 */
public final class BackgroundBudget {
    private static final double BURST_SECONDS = 0.01;
    private static final long LIVE_TRAFFIC_TIMEOUT_NANOS = 500_000_000;
    /** The rate changes while a request waits. */
    private static final long MAX_TIMER_NANOS = 50_000_000;

    private record Request(long cost, Runnable onGranted) {}

    private static final class ClassQueue {
        final WorkClass workClass;
        final Queue<Request> requests = new ArrayDeque<>();
        /** Granted cost divided by the weight. The waiting class with the lowest value is next. */
        double virtualTime;

        long grantedBytes;

        ClassQueue(WorkClass workClass) {
            this.workClass = workClass;
        }
    }

    private final Clock clock;
    private final CongestionController controller;
    private final TokenBucket bucket;
    private final List<ClassQueue> queues =
            Arrays.stream(WorkClass.values()).map(ClassQueue::new).toList();
    private double virtualTime;
    /** The shard that last reported live traffic. It runs the timer, since it never waits for the disk. */
    private @Nullable EventLoop liveLoop;

    private long sampleNanos;
    private boolean timerScheduled;

    BackgroundBudget(Clock clock) {
        this.clock = clock;
        this.controller = new CongestionController(clock.getMonotonicNanos());
        this.bucket = new TokenBucket(CongestionController.MIN_RATE, 0, clock.getMonotonicNanos());
    }

    /** Returns the cost of one disk operation, which has a minimum because volumes also cap their IOPS. */
    public static long computeOperationCost(long sizeBytes) {
        return Math.max(sizeBytes, IoScheduler.OPERATION_COST);
    }

    /** Like {@link #requestBytes}, for one disk operation. */
    public void requestOperation(WorkClass workClass, long sizeBytes, Runnable onGranted) {
        requestBytes(workClass, computeOperationCost(sizeBytes), onGranted);
    }

    /**
     * Runs {@code onGranted} when work of {@code sizeBytes} may start: inline or on any thread, so it must only submit
     * a task. Requests of one class are granted in order.
     */
    public void requestBytes(WorkClass workClass, long sizeBytes, Runnable onGranted) {
        if (workClass == WorkClass.NEEDED_COMPACTION || workClass == WorkClass.NEEDED_UPLOAD) {
            synchronized (this) {
                queues.get(workClass.ordinal()).grantedBytes += sizeBytes;
            }
            onGranted.run();
            return;
        }
        synchronized (this) {
            ClassQueue queue = queues.get(workClass.ordinal());
            queue.virtualTime = Math.max(queue.virtualTime, virtualTime);
            queue.requests.add(new Request(sizeBytes, onGranted));
        }
        grantRequests();
    }

    public synchronized BackgroundLimit getLimit() {
        long nowNanos = clock.getMonotonicNanos();
        Map<WorkClass, Long> grantedBytes = new EnumMap<>(WorkClass.class);
        queues.forEach(queue -> grantedBytes.put(queue.workClass, queue.grantedBytes));
        return findLiveLoop(nowNanos) == null
                ? new BackgroundLimit(Double.POSITIVE_INFINITY, Reason.NO_LIVE_TRAFFIC, grantedBytes)
                : new BackgroundLimit(controller.getLimit(nowNanos), controller.getReason(nowNanos), grantedBytes);
    }

    /** Called periodically while the disk does not keep up with the writes that live traffic needs. */
    public synchronized void recordWriteBacklog() {
        controller.reduceLimit(Reason.WRITE_BACKLOG, clock.getMonotonicNanos());
    }

    /** Returns whether background work runs at about its minimum rate. */
    synchronized boolean isAtMinimum() {
        return controller.isAtMinimum(clock.getMonotonicNanos());
    }

    /** Records the state of a shard that takes appends. Returns whether background work is running. */
    synchronized boolean recordSample(EventLoop loop, long loopDelayNanos, long walWaitNanos, long peerDelayNanos) {
        long nowNanos = clock.getMonotonicNanos();
        // The shards' samples interleave, so each stands for the time since the previous one of any shard.
        long weightNanos = findLiveLoop(nowNanos) == null ? 0 : nowNanos - sampleNanos;
        liveLoop = loop;
        sampleNanos = nowNanos;
        controller.recordDelay(loopDelayNanos, walWaitNanos, peerDelayNanos, weightNanos / 1e9, nowNanos);
        return !controller.isIdle(nowNanos);
    }

    private @Nullable EventLoop findLiveLoop(long nowNanos) {
        return nowNanos - sampleNanos < LIVE_TRAFFIC_TIMEOUT_NANOS ? liveLoop : null;
    }

    private void grantRequests() {
        takeGrantedRequests().forEach(request -> request.onGranted().run());
    }

    private synchronized List<Request> takeGrantedRequests() {
        long nowNanos = clock.getMonotonicNanos();
        EventLoop timerLoop = findLiveLoop(nowNanos);
        double rate = controller.getLimit(nowNanos);
        bucket.setRate(rate, BURST_SECONDS * rate, nowNanos);
        List<Request> granted = new ArrayList<>();
        for (ClassQueue queue = findNextQueue(); queue != null; queue = findNextQueue()) {
            long waitNanos = bucket.getWaitNanos(nowNanos);
            if (timerLoop != null && waitNanos > 0 && queue.workClass != WorkClass.NEEDED_CATCH_UP) {
                scheduleTimer(timerLoop, Math.min(waitNanos, MAX_TIMER_NANOS));
                break;
            }
            Request request = queue.requests.remove();
            granted.add(request);
            queue.grantedBytes += request.cost();
            if (queue.workClass != WorkClass.NEEDED_CATCH_UP) {
                virtualTime = queue.virtualTime;
                queue.virtualTime += (double) request.cost() / queue.workClass.getWeight();
            }
            // NEEDED_CATCH_UP is charged only up to a deficit of MAX_TIMER_NANOS, so that the other classes resume
            // soon.
            if (timerLoop != null && waitNanos < MAX_TIMER_NANOS) {
                bucket.consumeTokens((double) request.cost(), nowNanos);
                controller.recordWork(request.cost(), nowNanos);
            }
        }
        return granted;
    }

    private @Nullable ClassQueue findNextQueue() {
        ClassQueue next = null;
        for (ClassQueue queue : queues) {
            if (!queue.requests.isEmpty() && (next == null || queue.virtualTime < next.virtualTime)) {
                next = queue;
            }
        }
        return next;
    }

    private void scheduleTimer(EventLoop loop, long delayNanos) {
        if (!timerScheduled) {
            timerScheduled = true;
            loop.scheduleNanos(delayNanos, () -> {
                synchronized (this) {
                    timerScheduled = false;
                }
                grantRequests();
            });
        }
    }
}
