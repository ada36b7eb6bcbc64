package io.runflat.kafka.schedule;

import io.runflat.common.EventLoop;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The queues in which the work of client connections waits. Each kind of work has its own threads, so that a client
 * competes only with clients that cause the same kind. Thread-safe.
 */
public final class Workers {
    public enum Kind {
        /** Decoding large requests, admin handlers, and building large responses. */
        REQUEST,

        /** Validation that is too large for a shard but takes milliseconds. */
        DECOMPRESSION,

        /** Validation without a small bound. */
        BULK_DECOMPRESSION,

        /** Searching a stored batch for a timestamp. */
        LOOKUP,

        /** Matching a client's pattern against transactional IDs. */
        PATTERN,

        SASL
    }

    private static final long LOOP_COST_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
    private static final long WORKER_COST_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Leaves cores and the collector to the traffic that has a latency goal. */
    private static final int BACKGROUND_PERCENT = 25;

    private final Map<Kind, FairExecutor> executors;
    private final List<FairExecutor> shardExecutors;
    private final List<FairExecutor> shardBackgroundExecutors;
    private final FlowOwner owner;

    /**
     * @param loopFactory creates a loop with the given thread name
     * @param maxBulkThreadCount how many batches of the largest decompressed size may be in memory at once, for
     *     validation and again for lookups
     */
    public Workers(List<EventLoop> shardLoops, Function<String, EventLoop> loopFactory, int maxBulkThreadCount) {
        executors = new EnumMap<>(Kind.class);
        owner = new FlowOwner(_ -> {});
        int shardCount = shardLoops.size();
        for (Kind kind : Kind.values()) {
            int threadCount = switch (kind) {
                case DECOMPRESSION -> shardCount;
                case BULK_DECOMPRESSION, LOOKUP -> Math.min(Math.ceilDiv(shardCount, 2), maxBulkThreadCount);
                case REQUEST, SASL -> Math.ceilDiv(shardCount, 2);
                case PATTERN -> 1;
            };
            String prefix = kind.name().toLowerCase(Locale.ROOT).replace('_', '-') + "-";
            List<EventLoop> loops = IntStream.range(0, threadCount)
                    .mapToObj(index -> loopFactory.apply(prefix + index))
                    .toList();
            int busyPercent = switch (kind) {
                case REQUEST, PATTERN -> BACKGROUND_PERCENT;
                case LOOKUP -> 2 * BACKGROUND_PERCENT;
                case DECOMPRESSION, BULK_DECOMPRESSION, SASL -> 100;
            };
            executors.put(kind, new FairExecutor(loops, busyPercent, WORKER_COST_NANOS));
        }
        shardExecutors = createShardExecutors(shardLoops, 100);
        shardBackgroundExecutors = createShardExecutors(shardLoops, BACKGROUND_PERCENT);
    }

    private Workers(Workers shared, FlowOwner owner) {
        this.executors = shared.executors;
        this.shardExecutors = shared.shardExecutors;
        this.shardBackgroundExecutors = shared.shardBackgroundExecutors;
        this.owner = owner;
    }

    /** Returns the same queues, whose new flows belong to {@code newOwner}. */
    public Workers withOwner(FlowOwner newOwner) {
        return new Workers(this, newOwner);
    }

    public Executor createFlow(Kind kind) {
        return Objects.requireNonNull(executors.get(kind)).createFlow(owner);
    }

    /** Runs tasks on a shard's loop, in fair order with those of other connections. */
    public Executor createShardFlow(int shardIndex) {
        return shardExecutors.get(shardIndex).createFlow(owner);
    }

    /** Like {@link #createShardFlow}, but all such flows together get only a part of the loop's time. */
    public Executor createBackgroundFlow(int shardIndex) {
        return shardBackgroundExecutors.get(shardIndex).createFlow(owner);
    }

    private static List<FairExecutor> createShardExecutors(List<EventLoop> loops, int busyPercent) {
        return loops.stream()
                .map(loop -> new FairExecutor(List.of(loop), busyPercent, LOOP_COST_NANOS))
                .toList();
    }
}
