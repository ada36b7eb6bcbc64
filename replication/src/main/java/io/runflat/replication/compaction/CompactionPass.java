package io.runflat.replication.compaction;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.ClusterClock;
import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.EventLoop;
import io.runflat.common.MalformedDataException;
import io.runflat.common.ScheduledTask;
import io.runflat.metadata.TopicConfig;
import io.runflat.replication.AbortLookup;
import io.runflat.replication.protocol.RangeRequest.Purpose;
import io.runflat.replication.repair.PeerBatchReader;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.Ticker;
import io.runflat.storage.CompactionState;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.HeldRange;
import io.runflat.storage.LogConfig;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RangeData;
import io.runflat.storage.RangeEncoding;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.WorkClass;
import io.runflat.storage.WriteTimes;
import io.runflat.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one plan: it maps the dirty keys, and then replaces the ranges in offset order. Each replacement is valid by
 * itself, so the pass may end at any step. Owned by the shard's event loop.
 */
final class CompactionPass {
    private static final Logger LOG = LoggerFactory.getLogger(CompactionPass.class);

    /** A stalled or failed directory must not hold the broker's compaction thread. */
    private static final long STEP_TIMEOUT_MS = 60_000;

    private final ReplicaState replica;
    private final PartitionLog log;
    private final EventLoop loop;
    private final CompactionWorker worker;
    private final ClusterClock clock;
    private final CompactionPlan plan;
    private final RetentionBacklog backlog;
    private final TopicConfig config;
    private final long planTimeNanos;
    private final long planEndOffset;
    private final List<HeldRange> ranges;
    private final TransactionFilter filter;
    private final AbortResolver abortResolver;
    private final BatchCompactor compactor;
    private final PeerBatchReader peerReader;
    private final Consumer<Boolean> callback;
    private final int generation;
    private int rangeIndex;

    /** The index after the parts that {@link #splitRange} last inserted. */
    private int partsEndIndex;

    private long mapEndOffset;
    private @Nullable OutputSegment segment;
    private @Nullable ScheduledTask stepTimeout;
    private long measuredInputBytes;
    private long measuredOutputBytes;
    private long measuredLiveBytes;
    private boolean mustRewrite;
    private boolean hasSkippedRange;
    private boolean finished;

    /** {@code callback} receives whether the pass was completed. */
    CompactionPass(
            ReplicaState replica,
            CompactionWorker worker,
            ClusterClock clock,
            Transport transport,
            CompactionPlan plan,
            RetentionBacklog backlog,
            Consumer<Boolean> callback) {
        this.replica = replica;
        this.log = replica.getLog();
        this.loop = replica.getShard().getLoop();
        this.worker = worker;
        this.clock = clock;
        this.plan = plan;
        this.backlog = backlog;
        this.config = replica.getTopic().config();
        this.planTimeNanos = loop.getClock().getMonotonicNanos();
        this.planEndOffset = log.getCommittedOffset();
        this.ranges = new ArrayList<>(plan.ranges());
        this.filter = worker.createFilter(log);
        this.compactor = worker.createCompactor(plan, filter);
        this.peerReader = new PeerBatchReader(replica, transport, Purpose.COMPACTION);
        this.abortResolver = new AbortResolver(log, worker, peerReader);
        this.callback = callback;
        this.generation = log.getGeneration();
        this.mapEndOffset = plan.cleanOffset();
    }

    void startPass() {
        BacklogMeasurement measurement = backlog.getMeasurement();
        if (plan.measurement() != null) {
            measureWindow(plan.measurement(), _ -> finishPass(true));
        } else if (measurement != null && isLagging() && canMeasure(backlog.getEndOffset())) {
            measureWindow(measurement, expiredOffset -> {
                reportExpiry(expiredOffset);
                mapKeys();
            });
        } else {
            mapKeys();
        }
    }

    private void measureWindow(BacklogMeasurement measurement, LongConsumer callback) {
        measurement.measureWindow(
                plan.ranges(),
                worker.createKeyWindow(plan, filter),
                this::processPrefix,
                config.retentionBytes(),
                callback);
    }

    private void mapKeys() {
        mapEndOffset = Math.max(mapEndOffset, log.getStartOffset());
        if (mapEndOffset >= plan.dirtyEndOffset()) {
            finishMapping();
            return;
        }
        while (rangeIndex < ranges.size() && ranges.get(rangeIndex).range().endOffset() <= mapEndOffset) {
            rangeIndex++;
        }
        long heldOffset =
                rangeIndex < ranges.size() ? ranges.get(rangeIndex).range().startOffset() : plan.dirtyEndOffset();
        if (mapEndOffset < heldOffset) {
            mapAbsentKeys(new OffsetRange(mapEndOffset, Math.min(heldOffset, plan.dirtyEndOffset())));
        } else {
            processChunk(mapEndOffset, (batches, _) -> compactor.mapKeys(batches), this::continueMapping);
        }
    }

    private void mapAbsentKeys(OffsetRange absentRange) {
        lookUpAborts(absentRange, this::mapAbsentKeys);
    }

    private void mapAbsentKeys(OffsetRange range, AbortLookup aborts) {
        peerReader.readBatches(range, result -> {
            if (result == null) {
                finishPass(false);
                return;
            }
            CodeProbes.recordHit("compaction.absent_keys_mapped");
            worker.readBytes.add(result.batches().readableBytes());
            worker.loop.execute(() -> runOperation(
                    result.range(),
                    result.batches(),
                    aborts,
                    (batches, _) -> compactor.mapKeys(batches),
                    this::continueMapping));
        });
    }

    private void continueMapping(OffsetRange chunk, long endOffset) {
        mapEndOffset = endOffset;
        if (endOffset < chunk.endOffset()) {
            finishMapping();
        } else {
            mapKeys();
        }
    }

    /** Rewriting may be slower than the writes, or lack space. Retention needs only the sizes that it would leave. */
    private void finishMapping() {
        if (isKeyMapFull()) {
            backlog.recordFullKeyMap(plan);
        }
        if (needsMeasurement()) {
            rangeIndex = (int) ranges.stream()
                    .filter(held -> held.range().endOffset() <= mapEndOffset)
                    .count();
            measurePreviousRange();
        } else {
            startRewriting(0);
        }
    }

    private boolean isKeyMapFull() {
        return mapEndOffset < plan.dirtyEndOffset();
    }

    private boolean isLagging() {
        return worker.getWorkClass() == WorkClass.NEEDED_COMPACTION;
    }

    /**
     * After a full key map, the next pass may raise the end of the backlog before retention has counted this pass's
     * output.
     */
    private boolean needsMeasurement() {
        return (isLagging() || isKeyMapFull()) && mapEndOffset >= backlog.getEndOffset() && canMeasure(mapEndOffset);
    }

    private void reportExpiry(long endOffset) {
        if (endOffset > log.getStartOffset() && config.equals(replica.getTopic().config())) {
            CodeProbes.recordHit("compaction.expiry_measured");
            log.getRanges().reportExpiry(endOffset);
        }
    }

    /**
     * A peer that has compacted further may have fewer bytes than this pass would leave, so that prevents a
     * measurement.
     */
    private boolean canMeasure(long endOffset) {
        return config.getCleanupPolicy().deletes()
                && config.retentionBytes() != LogConfig.UNLIMITED
                && replica.getInfo().leader() == replica.getShard().getBrokerId()
                && log.getRanges().listHeldRanges().stream()
                        .allMatch(held -> held.times().compaction().cleanOffset() <= endOffset);
    }

    private void measurePreviousRange() {
        OffsetRange previous =
                rangeIndex == 0 ? null : ranges.get(rangeIndex - 1).range();
        boolean isAtStart = previous == null || previous.endOffset() <= log.getStartOffset();
        if (previous != null && !isAtStart && measuredLiveBytes < config.retentionBytes()) {
            rangeIndex--;
            measureChunk(previous.startOffset());
            return;
        }
        if (previous != null) {
            reportExpiry(previous.endOffset());
        }
        // Only the rewriting lets a later pass map the keys that did not fit.
        mustRewrite = measuredInputBytes - measuredOutputBytes
                        > CompactionPlanner.MAX_DIRTY_RETENTION_FRACTION * config.retentionBytes()
                || (isAtStart && isKeyMapFull());
        startRewriting(rangeIndex);
    }

    private void measureChunk(long offset) {
        processChunk(offset, compactor::filterBatches, (chunk, output) -> {
            measuredLiveBytes += output.liveBytes();
            measuredOutputBytes += output.batches().readableBytes();
            if (chunk.endOffset() < ranges.get(rangeIndex).range().endOffset()) {
                measureChunk(chunk.endOffset());
            } else {
                measuredInputBytes += ranges.get(rangeIndex).sizeBytes();
                measurePreviousRange();
            }
        });
    }

    /** Returns whether the next pass's measurement would free more space than the rest of this pass. */
    private boolean shouldYield() {
        return !mustRewrite
                && needsMeasurement()
                && log.getRanges().estimateBytes(planEndOffset, log.getCommittedOffset())
                        > CompactionPlanner.getLaggingBytes(config);
    }

    private boolean isDirectoryFull() {
        return replica.getDirectory().getHealth() == DirectoryHealth.FULL;
    }

    private void startRewriting(int firstIndex) {
        rangeIndex = firstIndex;
        startRange();
    }

    private void startRange() {
        OutputSegment current = segment;
        if (current != null
                && (rangeIndex == ranges.size()
                        || (isDirectoryFull() && !current.staysTinyWith(ranges.get(rangeIndex)))
                        || ranges.get(rangeIndex).range().startOffset() != current.writer.getEndOffset()
                        || !needsRewriting(rangeIndex)
                        || !current.canMerge(ranges.get(rangeIndex), clock.estimateWriteTimeMs()))) {
            commitSegment(current);
            return;
        }
        while (rangeIndex < ranges.size() && !needsRewriting(rangeIndex)) {
            rangeIndex++;
        }
        if (rangeIndex == ranges.size() || (current == null && shouldYield())) {
            finishPass(!hasSkippedRange);
        } else {
            rewriteChunk(ranges.get(rangeIndex).range().startOffset());
        }
    }

    /**
     * A part is rewritten even if it loses no record, because it would prevent the truncation after the earlier parts.
     */
    private boolean needsRewriting(int index) {
        HeldRange held = ranges.get(index);
        return held.range().endOffset() > log.getStartOffset()
                && (index < partsEndIndex
                        || held.times().compaction().getCleanOffset(held.range().startOffset()) < mapEndOffset
                        || plan.purgesRange(held));
    }

    private void rewriteChunk(long offset) {
        HeldRange input = ranges.get(rangeIndex);
        processChunk(offset, compactor::filterBatches, (chunk, output) -> {
            OutputSegment target = segment != null
                    ? segment
                    : new OutputSegment(
                            log.getRanges().createWriter(chunk.startOffset(), Long.MAX_VALUE, worker.getWorkClass()),
                            plan,
                            config,
                            log.getRanges().getMaxSegmentBytes());
            segment = target;
            target.addOutput(input, output);
            worker.writtenBytes.add(output.batches().readableBytes());
            if (chunk.endOffset() < input.range().endOffset() && target.tryBufferBatches(output.batches())) {
                rewriteChunk(chunk.endOffset());
                return;
            }
            target.writer.setWorkClass(worker.getWorkClass());
            target.appendBatches(output.batches(), () -> {
                if (target.writer.getEndOffset() != chunk.endOffset()) {
                    skipRange(target);
                } else if (chunk.endOffset() < input.range().endOffset()) {
                    rewriteChunk(chunk.endOffset());
                } else {
                    rangeIndex++;
                    startRange();
                }
            });
        });
    }

    /**
     * The output of a part or of a later range may fit into the reserve of a full directory, and its replacement frees
     * space.
     */
    private void skipRange(OutputSegment current) {
        if (!isDirectoryFull() || !isLagging()) {
            finishPass(false);
            return;
        }
        current.writer.abortRange();
        segment = null;
        HeldRange input = ranges.get(rangeIndex);
        if (rangeIndex >= partsEndIndex
                && log.getRanges().getTruncatableBytes(input.range())
                        > log.getRanges().getMaxSegmentBytes()) {
            splitRange(new ArrayList<>(), input.range().startOffset());
            return;
        }
        hasSkippedRange = true;
        // The earlier parts of a range would free nothing.
        rangeIndex = Math.max(rangeIndex + 1, partsEndIndex);
        startRange();
    }

    /**
     * Divides the current range into parts whose output fits into one segment, and rewrites them last first, so that
     * each replacement truncates the file. The size of a part is that of its output.
     */
    private void splitRange(List<HeldRange> parts, long offset) {
        HeldRange input = ranges.get(rangeIndex);
        processChunk(offset, compactor::filterBatches, (chunk, output) -> {
            long startOffset = chunk.startOffset();
            long sizeBytes = output.batches().readableBytes();
            if (!parts.isEmpty()
                    && parts.getLast().sizeBytes() + sizeBytes
                            <= log.getRanges().getMaxSegmentBytes()) {
                HeldRange previous = parts.removeLast();
                startOffset = previous.range().startOffset();
                sizeBytes += previous.sizeBytes();
            }
            parts.add(new HeldRange(new OffsetRange(startOffset, chunk.endOffset()), sizeBytes, input.times()));
            if (chunk.endOffset() < input.range().endOffset()) {
                splitRange(parts, chunk.endOffset());
            } else {
                ranges.remove(rangeIndex);
                ranges.addAll(rangeIndex, parts.reversed());
                partsEndIndex = rangeIndex + parts.size();
                startRange();
            }
        });
    }

    private boolean isPolicyUnchanged() {
        return replica.getTopic().config().getCleanupPolicy().equals(config.getCleanupPolicy());
    }

    /** A lease that was granted after the plan proves that no acknowledged change of the settings preceded the plan. */
    private void commitSegment(OutputSegment current) {
        if (finished || !isPolicyUnchanged() || !replica.getShard().hasLease()) {
            finishPass(false);
            return;
        }
        if (!replica.getShard().hasLeaseFromAfter(planTimeNanos)) {
            loop.scheduleMs(Ticker.INTERVAL_MS, () -> commitSegment(current));
            return;
        }
        restartTimeout();
        WriteTimes times = current.createTimes(mapEndOffset, clock.estimateWriteTimeMs());
        current.writer.commitRange(times, isReplaced -> {
            segment = null;
            if (isReplaced && !finished) {
                CodeProbes.recordHit("compaction.segment_replaced");
                log.getRanges().recordCompactedSize(current.getRange(), times.compaction(), current.getLiveBytes());
                startRange();
            } else {
                finishPass(false);
            }
        });
    }

    private <T> void processChunk(
            long offset, BiFunction<ByteBuf, ByteBuf, T> operation, BiConsumer<OffsetRange, T> onResult) {
        HeldRange input = ranges.get(rangeIndex);
        processInput(input.times().compaction(), offset, input.range().endOffset(), operation, onResult);
    }

    private <T> void processPrefix(
            OffsetRange range, BiFunction<ByteBuf, ByteBuf, T> operation, BiConsumer<OffsetRange, T> onResult) {
        // The offsets after the plan's ranges were unflushed.
        CompactionState expectedState = ranges.stream()
                .filter(held -> held.range().containsOffset(range.startOffset()))
                .map(held -> held.times().compaction())
                .findFirst()
                .orElse(CompactionState.NOT_COMPACTED);
        processInput(expectedState, range.startOffset(), range.endOffset(), operation, onResult);
    }

    /**
     * Reads from {@code offset}, runs {@code operation} on the compaction thread, and continues with its result. The
     * operation gets the batches and an output buffer that lasts until {@code onResult} returns. Both are off the heap,
     * because one batch may have {@code max.message.bytes}.
     */
    private <T> void processInput(
            CompactionState expectedState,
            long offset,
            long endOffset,
            BiFunction<ByteBuf, ByteBuf, T> operation,
            BiConsumer<OffsetRange, T> onResult) {
        lookUpAborts(
                new OffsetRange(offset, endOffset),
                (range, aborts) -> readInput(expectedState, range, aborts, operation, onResult));
    }

    /** {@code onFound} receives the prefix of {@code range} that one lookup covers. */
    private void lookUpAborts(OffsetRange range, BiConsumer<OffsetRange, AbortLookup> onFound) {
        restartTimeout();
        abortResolver.lookUpAborts(range.startOffset(), aborts -> {
            if (finished || aborts.status() != ReadStatus.OK) {
                finishPass(false);
            } else {
                onFound.accept(
                        new OffsetRange(range.startOffset(), Math.min(range.endOffset(), aborts.endOffset())), aborts);
            }
        });
    }

    private <T> void readInput(
            CompactionState expectedState,
            OffsetRange range,
            AbortLookup aborts,
            BiFunction<ByteBuf, ByteBuf, T> operation,
            BiConsumer<OffsetRange, T> onResult) {
        log.getRanges()
                .readRange(
                        range.startOffset(), range.endOffset(), RangeEncoding.BATCHES, worker.getWorkClass(), data -> {
                            // A repair may have replaced the range with a copy that has other records than the plan
                            // assumes.
                            if (finished
                                    || !(data instanceof RangeData.Records records)
                                    || !records.times().compaction().equals(expectedState)
                                    || !isPolicyUnchanged()) {
                                finishPass(false);
                                return;
                            }
                            ByteBuf stored = records.data();
                            ByteBuf batches = Unpooled.directBuffer(stored.readableBytes())
                                    .writeBytes(stored, stored.readerIndex(), stored.readableBytes());
                            worker.readBytes.add(batches.readableBytes());
                            worker.loop.execute(
                                    () -> runOperation(records.range(), batches, aborts, operation, onResult));
                        });
    }

    /** Runs on the compaction thread, and releases {@code batches}. */
    private <T> void runOperation(
            OffsetRange range,
            ByteBuf batches,
            AbortLookup aborts,
            BiFunction<ByteBuf, ByteBuf, T> operation,
            BiConsumer<OffsetRange, T> onResult) {
        ByteBuf output = Unpooled.directBuffer(0);
        try {
            filter.setAborts(aborts);
            T result = operation.apply(batches, output);
            loop.execute(() -> {
                if (log.getGeneration() != generation) {
                    // The key map may describe records that the log no longer has.
                    finishPass(false);
                } else if (!finished) {
                    onResult.accept(range, result);
                }
                output.release();
            });
        } catch (MalformedDataException e) {
            output.release();
            LOG.error("Cannot compact {} of partition {}", range, log.getPartitionId(), e);
            loop.execute(() -> finishPass(false));
        } finally {
            batches.release();
        }
    }

    private void restartTimeout() {
        cancelTimeout();
        stepTimeout = loop.scheduleMs(STEP_TIMEOUT_MS, () -> finishPass(false));
    }

    private void cancelTimeout() {
        if (stepTimeout != null) {
            stepTimeout.cancel();
        }
    }

    DataDirectory getDirectory() {
        return replica.getDirectory();
    }

    void finishPass(boolean isCompleted) {
        if (!finished) {
            finished = true;
            cancelTimeout();
            peerReader.close();
            if (segment != null) {
                segment.writer.abortRange();
            }
            (isCompleted ? worker.passCount : worker.abortedPassCount).increment();
            callback.accept(isCompleted);
        }
    }
}
