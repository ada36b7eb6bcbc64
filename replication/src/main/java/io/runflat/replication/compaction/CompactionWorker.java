package io.runflat.replication.compaction;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.WorkClass;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** A broker's compaction thread. It serves one shard at a time, so one key map exists at a time. Thread-safe. */
public final class CompactionWorker {
    /** Totals since the process started. */
    public record Statistics(long passCount, long abortedPassCount, long readBytes, long writtenBytes) {}

    final EventLoop loop;
    final LongAdder passCount = new LongAdder();
    final LongAdder abortedPassCount = new LongAdder();
    final LongAdder readBytes = new LongAdder();
    final LongAdder writtenBytes = new LongAdder();

    /** The logs that outgrow {@code retention.bytes} until they get their pass. */
    final AtomicInteger laggingLogCount = new AtomicInteger();

    /** The directory of each log that has or awaits a turn. */
    final Map<PartitionId, DataDirectory> dueDirectories = new ConcurrentHashMap<>();

    private final RecordFilter filter;
    private final int keyMapBytes;
    private final SplittableRandom random;

    /** The first has the turn. Owned by {@link #loop}. */
    private final Queue<Runnable> turns = new ArrayDeque<>();

    public CompactionWorker(EventLoop loop, RecordFilter filter, int keyMapBytes, long seed) {
        this.loop = loop;
        this.filter = filter;
        this.keyMapBytes = keyMapBytes;
        this.random = new SplittableRandom(seed);
    }

    public Statistics getStatistics() {
        return new Statistics(passCount.sum(), abortedPassCount.sum(), readBytes.sum(), writtenBytes.sum());
    }

    /** A lagging log also waits for the passes that have their turn before it, so the class applies to all of them. */
    WorkClass getWorkClass() {
        return laggingLogCount.get() > 0 ? WorkClass.NEEDED_COMPACTION : WorkClass.COMPACTION;
    }

    static boolean isResponsive(DataDirectory directory) {
        DirectoryHealth health = directory.getHealth();
        return health == DirectoryHealth.HEALTHY || health == DirectoryHealth.FULL;
    }

    /** Returns whether a pass in {@code directory} makes the logs of a better directory wait for its disk. */
    boolean isBlockedBy(DataDirectory directory) {
        return !isResponsive(directory) && dueDirectories.values().stream().anyMatch(CompactionWorker::isResponsive);
    }

    /** {@code onGranted} runs on {@code shardLoop}, and must lead to one call of {@link #endTurn}. */
    void requestTurn(EventLoop shardLoop, Runnable onGranted) {
        loop.execute(() -> {
            turns.add(() -> shardLoop.execute(onGranted));
            if (turns.size() == 1) {
                turns.element().run();
            }
        });
    }

    void endTurn() {
        loop.execute(() -> {
            turns.remove();
            if (!turns.isEmpty()) {
                turns.element().run();
            }
        });
    }

    /** Returns the filter for a pass that was planned from the present state of {@code log}. */
    TransactionFilter createFilter(PartitionLog log) {
        return new TransactionFilter(filter, log);
    }

    /** Requires the turn. */
    KeyWindow createKeyWindow(CompactionPlan plan, RecordFilter logFilter) {
        return new KeyWindow(logFilter, new KeyMap(keyMapBytes, random.nextLong()), plan.purgeOffset());
    }

    /** Requires the turn. */
    BatchCompactor createCompactor(CompactionPlan plan, RecordFilter logFilter) {
        return new BatchCompactor(
                logFilter,
                new KeyMap(keyMapBytes, random.nextLong()),
                keyMapBytes / 2,
                plan.cleanOffset(),
                plan.purgeOffset());
    }
}
