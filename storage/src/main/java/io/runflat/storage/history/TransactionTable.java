package io.runflat.storage.history;

import static io.runflat.common.Checks.checkFormat;
import static io.runflat.common.ControlBatches.NO_NUMBER;
import static io.runflat.common.ControlBatches.NO_OFFSET;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.ControlBatches;
import io.runflat.common.RecordBatches;
import io.runflat.storage.AbortedBatches;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.OpenTransaction;
import io.runflat.storage.TransactionHistory;
import io.runflat.storage.TransactionSpan;
import io.runflat.storage.TransactionalProducer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the {@link TransactionHistory} from a log's batches. Owned by the shard's event loop.
 *
 * <p>The producers reflect all batches. The last stable offset and the {@link AbortedIndex} reflect a control batch
 * only once it is committed, so truncation never changes the index.
 */
public final class TransactionTable implements TransactionHistory {
    /** The history of every log without transactional batches. Nothing mutates it. */
    public static final TransactionHistory EMPTY = new TransactionTable();

    /**
     * The effect of the uncommitted batch at {@code offset}.
     *
     * @param previous the producer's state before that batch
     * @param aborted what the index gains when that batch commits
     */
    private record Change(
            long offset,
            TransactionalProducer current,
            @Nullable TransactionalProducer previous,
            @Nullable AbortedTransaction aborted) {
        boolean isControl() {
            return current.controlOffset() == offset;
        }
    }

    private final Map<Long, TransactionalProducer> producers = new LinkedHashMap<>();
    private final Deque<Change> uncommittedChanges = new ArrayDeque<>(0);
    private final AbortedIndex abortedIndex = new AbortedIndex();

    /** The producer ID of each transaction without a committed control batch, by its first offset. */
    private final NavigableMap<Long, Long> unstableTransactions = new TreeMap<>();

    /** No committed control batch is at or above this offset. */
    private long controlEndOffset;

    private long purgeOffset;

    @Override
    public @Nullable TransactionalProducer findProducer(long producerId) {
        return producers.get(producerId);
    }

    @Override
    public List<TransactionalProducer> listProducers() {
        return List.copyOf(producers.values());
    }

    @Override
    public List<TransactionalProducer> listOpenTransactions() {
        return unstableTransactions.entrySet().stream()
                .<TransactionalProducer>mapMulti((entry, results) -> {
                    TransactionalProducer producer = producers.get(entry.getValue());
                    if (producer != null && producer.firstOffset() == entry.getKey()) {
                        results.accept(producer);
                    }
                })
                .toList();
    }

    @Override
    public List<TransactionSpan> listDivergentTransactions(EpochHistory epochs) {
        Stream<AbortedTransaction> uncommittedAborts =
                uncommittedChanges.stream().flatMap(change -> Stream.ofNullable(change.aborted));
        return Stream.concat(
                        Stream.concat(abortedIndex.streamEntriesAcrossEpochs(epochs), uncommittedAborts)
                                .map(entry -> new TransactionSpan(
                                        entry.producerId(), entry.firstOffset(), entry.controlOffset())),
                        listOpenTransactions().stream()
                                .map(open -> new TransactionSpan(
                                        open.producerId(), open.firstOffset(), TransactionSpan.NO_CONTROL_OFFSET)))
                .toList();
    }

    @Override
    public long getLastStableOffset(long highWatermark) {
        return unstableTransactions.isEmpty()
                ? highWatermark
                : Math.min(highWatermark, unstableTransactions.firstKey());
    }

    @Override
    public boolean isAborted(long producerId, long baseOffset) {
        return abortedIndex.isAborted(producerId, baseOffset);
    }

    @Override
    public @Nullable OffsetRange findSummary(long offset) {
        return abortedIndex.findSummary(offset);
    }

    @Override
    public boolean isInUnreadRange(long offset) {
        return abortedIndex.isInUnreadRange(offset);
    }

    @Override
    public AbortedBatches copyAbortedBatches() {
        AbortedIndex copy = new AbortedIndex();
        abortedIndex.listPages().forEach(copy::addPage);
        abortedIndex.listSummaries().forEach(copy::addSummary);
        return copy;
    }

    @Override
    public long getPurgeOffset() {
        return purgeOffset;
    }

    @Override
    public boolean mayHaveBatchFrom(long offset) {
        return controlEndOffset > offset || !unstableTransactions.isEmpty();
    }

    /** The batch is transactional, and follows all batches that this table reflects. */
    public void recordBatch(ByteBuf buffer, int index, long nowMs) {
        long offset = RecordBatches.getBaseOffset(buffer, index);
        long producerId = RecordBatches.getProducerId(buffer, index);
        short epoch = RecordBatches.getProducerEpoch(buffer, index);
        TransactionalProducer previous = producers.get(producerId);
        long firstOffset = previous == null ? NO_OFFSET : previous.firstOffset();
        if (RecordBatches.isControl(buffer, index)) {
            TransactionalProducer current = new TransactionalProducer(
                    producerId, epoch, NO_OFFSET, epoch, ControlBatches.getNumber(buffer, index), offset, nowMs);
            // The leader's first offset also covers batches that this replica has not derived state from.
            long leaderFirstOffset = ControlBatches.getFirstOffset(buffer, index);
            long abortedOffset = leaderFirstOffset >= 0 && leaderFirstOffset < offset ? leaderFirstOffset : firstOffset;
            boolean abortsBatches = abortedOffset != NO_OFFSET && !ControlBatches.isCommit(buffer, index);
            applyChange(new Change(
                    offset,
                    current,
                    previous,
                    abortsBatches ? new AbortedTransaction(producerId, abortedOffset, offset) : null));
        } else if (previous == null || !previous.isOpen() || previous.epoch() != epoch) {
            firstOffset = firstOffset == NO_OFFSET ? offset : firstOffset;
            unstableTransactions.put(firstOffset, producerId);
            applyChange(new Change(offset, withTransaction(previous, producerId, epoch, firstOffset), previous, null));
        }
    }

    public void advanceCommittedOffset(long offset) {
        while (!uncommittedChanges.isEmpty() && uncommittedChanges.getFirst().offset < offset) {
            Change change = uncommittedChanges.removeFirst();
            if (change.isControl()) {
                controlEndOffset = change.offset + 1;
                if (change.previous != null) {
                    unstableTransactions.remove(change.previous.firstOffset());
                }
                if (change.aborted != null) {
                    abortedIndex.addEntry(change.aborted);
                }
            }
        }
    }

    /** Reverts the uncommitted batches at or above {@code offset}. */
    public void truncateTo(long offset) {
        while (!uncommittedChanges.isEmpty() && uncommittedChanges.getLast().offset >= offset) {
            Change change = uncommittedChanges.removeLast();
            CodeProbes.recordHit(
                    change.isControl() ? "storage.control_batch_truncated" : "storage.first_batch_truncated");
            unstableTransactions.remove(change.offset);
            producers.compute(change.current.producerId(), (_, _) -> change.previous);
        }
    }

    /** See {@link io.runflat.storage.PartitionLog#rollBackTo}. */
    public void rollBackTo(long offset, List<OpenTransaction> reopened) {
        removeBatchesFrom(offset);
        reopened.forEach(this::reopenTransaction);
    }

    /**
     * Aborts the open transactions, whose control batches may be in {@code lost}, with one of its offsets each. This
     * table has no uncommitted batch.
     */
    void abortOpenTransactions(OffsetRange lost) {
        long offset = lost.startOffset();
        for (TransactionalProducer open : listOpenTransactions()) {
            if (offset < lost.endOffset()) {
                long producerId = open.producerId();
                applyChange(new Change(
                        offset,
                        new TransactionalProducer(
                                producerId,
                                open.epoch(),
                                NO_OFFSET,
                                open.controlEpoch(),
                                open.controlNumber(),
                                offset,
                                open.controlTimeMs()),
                        open,
                        new AbortedTransaction(producerId, open.firstOffset(), offset)));
                offset++;
            }
        }
    }

    /**
     * Records that the aborts in {@code range} are unknown, so that a reader scans it if a peer supplies it later. This
     * table reflects no batch above {@code range}.
     */
    void addUnreadRange(OffsetRange range) {
        abortedIndex.addUnreadRange(range);
        controlEndOffset = range.endOffset();
    }

    /** Removes index entries whose abort batches are below {@code offset}, up to which compaction has purged. */
    public void purgeAborts(long offset) {
        long endOffset = abortedIndex.removeEntriesBelow(offset);
        if (endOffset > purgeOffset) {
            CodeProbes.recordHit("storage.aborts_purged");
            purgeOffset = endOffset;
        }
    }

    public int countUnsummarizedAborts() {
        return abortedIndex.countUnsummarizedEntries();
    }

    /** Returns by how much it has lowered {@link #countUnsummarizedAborts}: at least 1 and at most {@code maxCount}. */
    public int summarizeAborts(int maxCount, int maxSummaryCount, Predicate<OffsetRange> fitsIntoSummary) {
        return abortedIndex.summarizeEntries(maxCount, maxSummaryCount, fitsIntoSummary);
    }

    /** Keeps open transactions, and the aborted ones whose abort batch is at or above {@code startOffset}. */
    public void advanceStartOffset(long startOffset) {
        abortedIndex.removeEntriesBelow(startOffset);
    }

    /** Removes the producers whose last batch is a committed control batch from before {@code cutoffMs}. */
    public void expireProducers(long cutoffMs) {
        producers
                .values()
                .removeIf(producer -> !producer.isOpen()
                        && producer.controlOffset() < controlEndOffset
                        && producer.controlTimeMs() < cutoffMs);
    }

    /**
     * Returns the state at the committed offset, or at {@code maxOffset} if that is lower. A transaction that committed
     * across {@code maxOffset} is not open in it, so only a log without earlier batches can install such an image.
     */
    public TransactionImage captureImage(long maxOffset, long nowMs) {
        Map<Long, TransactionalProducer> committedProducers = new LinkedHashMap<>(producers);
        for (Change change : uncommittedChanges.reversed()) {
            committedProducers.compute(change.current.producerId(), (_, _) -> change.previous);
        }
        TransactionImage image = new TransactionImage(
                controlEndOffset,
                purgeOffset,
                List.copyOf(committedProducers.values()),
                abortedIndex.listPages(),
                abortedIndex.listSummaries(),
                nowMs);
        if (controlEndOffset <= maxOffset
                && image.producers.stream().allMatch(producer -> producer.firstOffset() < maxOffset)) {
            return image;
        }
        TransactionTable copy = new TransactionTable();
        copy.addImage(image);
        copy.removeBatchesFrom(maxOffset);
        return copy.captureImage(Long.MAX_VALUE, nowMs);
    }

    /** Returns whether this table, which has no uncommitted batch, reflects no batch at or above {@code offset}. */
    boolean endsAtOrBelow(long offset) {
        return controlEndOffset <= offset && unstableTransactions.ceilingKey(offset) == null;
    }

    /** Adds the next piece of an image. After a {@link io.runflat.common.MalformedDataException}, discard the table. */
    void addImage(TransactionImage image) {
        controlEndOffset = Math.max(controlEndOffset, image.controlEndOffset);
        purgeOffset = image.purgeOffset;
        for (TransactionalProducer producer : image.producers) {
            checkFormat(
                    producers.put(producer.producerId(), producer) == null
                            && (!producer.isOpen()
                                    || unstableTransactions.put(producer.firstOffset(), producer.producerId()) == null),
                    "Transactional producer or its first offset is repeated: producer=%s",
                    producer);
        }
        image.pages.forEach(abortedIndex::addPage);
        image.summaries.forEach(abortedIndex::addSummary);
    }

    private void applyChange(Change change) {
        uncommittedChanges.add(change);
        producers.put(change.current.producerId(), change.current);
    }

    /**
     * Omits what it cannot derive: the control batches before the removed ones, and the transactions that committed.
     */
    private void removeBatchesFrom(long offset) {
        truncateTo(offset);
        unstableTransactions.tailMap(offset).clear();
        producers
                .values()
                .removeIf(producer -> producer.controlOffset() >= offset
                        || (producer.firstOffset() >= offset && producer.controlOffset() == NO_OFFSET));
        producers.replaceAll((producerId, producer) -> producer.firstOffset() >= offset
                ? withTransaction(producer, producerId, producer.controlEpoch(), NO_OFFSET)
                : producer);
        controlEndOffset = Math.min(controlEndOffset, offset);
        purgeOffset = Math.min(purgeOffset, offset);
        for (AbortedTransaction aborted : abortedIndex.removeEntriesFrom(offset)) {
            if (aborted.firstOffset() < offset) {
                reopenTransaction(new OpenTransaction(aborted.producerId(), aborted.firstOffset()));
            }
        }
    }

    /** The producer epoch is unknown. The lowest one fences no producer, and the next batch replaces it. */
    private void reopenTransaction(OpenTransaction transaction) {
        long producerId = transaction.producerId();
        if (!producers.containsKey(producerId)
                && unstableTransactions.putIfAbsent(transaction.firstOffset(), producerId) == null) {
            producers.put(producerId, withTransaction(null, producerId, (short) 0, transaction.firstOffset()));
        }
    }

    private static TransactionalProducer withTransaction(
            @Nullable TransactionalProducer previous, long producerId, short epoch, long firstOffset) {
        return previous == null
                ? new TransactionalProducer(
                        producerId, epoch, firstOffset, TransactionalProducer.NO_EPOCH, NO_NUMBER, NO_OFFSET, 0)
                : new TransactionalProducer(
                        producerId,
                        epoch,
                        firstOffset,
                        previous.controlEpoch(),
                        previous.controlNumber(),
                        previous.controlOffset(),
                        previous.controlTimeMs());
    }
}
