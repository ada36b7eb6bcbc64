package io.runflat.storage;

import static io.runflat.common.ControlBatches.NO_NUMBER;
import static io.runflat.common.ControlBatches.NO_OFFSET;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.runflat.common.ControlBatches;
import io.runflat.common.LogPosition;
import io.runflat.common.TransactionalProducerIds;
import io.runflat.storage.file.FormatVersion;
import io.runflat.storage.history.HistoryImage;
import io.runflat.storage.history.ProducerTable;
import io.runflat.storage.history.TransactionTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Creates transactional batches, and derives the expected {@link TransactionHistory} by scanning all batches. */
final class ModelledTransactions {
    static final int PRODUCER_COUNT = 4;

    private ModelledTransactions() {}

    static long getProducerId(int producerIndex) {
        return TransactionalProducerIds.createId(0, producerIndex);
    }

    /** Returns a batch of a random producer at {@code end}, or a control batch. High indexes have long transactions. */
    static TestBatch createBatch(RandomGenerator random, List<TestBatch> batches, LogPosition end, int sizeBytes) {
        long producerId = getProducerId(Math.min(random.nextInt(PRODUCER_COUNT), random.nextInt(PRODUCER_COUNT)));
        long timestampMs = random.nextLong(1_000);
        if (random.nextInt(3) > 0) {
            return new TestBatch(
                    end.epoch(), end.offset(), random.nextInt(1, 4), sizeBytes, timestampMs, producerId, 0);
        }
        TestBatch.Control control =
                new TestBatch.Control(random.nextBoolean(), findFirstOffset(batches, producerId, Long.MAX_VALUE));
        return new TestBatch(end.epoch(), end.offset(), 1, ControlBatches.SIZE, timestampMs, producerId, -1, control);
    }

    /** Returns the pieces with the transactions of {@code batches} that follow the other pieces of a snapshot. */
    static List<byte[]> encodePieces(List<TestBatch> batches) {
        TransactionTable table = new TransactionTable();
        batches.stream()
                .filter(TestBatch::isTransactional)
                .forEach(batch -> table.recordBatch(batch.encodeBatch(), 0, 0));
        table.advanceCommittedOffset(Long.MAX_VALUE);
        HistoryImage image = new HistoryImage(
                List.of(), new ProducerTable().captureCommittedRows(0), table.captureImage(Long.MAX_VALUE, 0));
        return IntStream.range(1, image.getPieceCount())
                .mapToObj(index -> ByteBufUtil.getBytes(image.encodePiece(index, FormatVersion.CURRENT)))
                .toList();
    }

    /** {@code batches} are all that the log has had, including the deleted and absent ones. */
    static void checkHistory(PartitionLog log, List<TestBatch> batches) {
        TransactionHistory history = log.getTransactionHistory();
        long committedOffset = log.getCommittedOffset();
        long lastStableOffset = committedOffset;
        List<TransactionalProducer> openTransactions = new ArrayList<>();
        for (int producerIndex = 0; producerIndex < PRODUCER_COUNT; producerIndex++) {
            long producerId = getProducerId(producerIndex);
            long unstableOffset = findFirstOffset(batches, producerId, committedOffset);
            lastStableOffset =
                    Math.min(lastStableOffset, unstableOffset == NO_OFFSET ? Long.MAX_VALUE : unstableOffset);

            List<TestBatch> ownBatches = batches.stream()
                    .filter(batch -> batch.producerId() == producerId)
                    .toList();
            TransactionalProducer producer = history.findProducer(producerId);
            assertThat(producer == null)
                    .as("producer %d is unknown", producerIndex)
                    .isEqualTo(ownBatches.isEmpty());
            if (producer != null) {
                checkProducer(log, producer, ownBatches);
                if (producer.isOpen()) {
                    openTransactions.add(producer);
                }
            }
        }
        openTransactions.sort(Comparator.comparingLong(TransactionalProducer::firstOffset));
        assertThat(history.listOpenTransactions()).isEqualTo(openTransactions);
        assertThat(history.getLastStableOffset(committedOffset))
                .as("last stable offset")
                .isEqualTo(lastStableOffset);
    }

    private static void checkProducer(PartitionLog log, TransactionalProducer producer, List<TestBatch> batches) {
        assertThat(producer.firstOffset()).isEqualTo(findFirstOffset(batches, producer.producerId(), Long.MAX_VALUE));
        long controlOffset = NO_OFFSET;
        long firstOffset = NO_OFFSET;
        long abortOffset = NO_OFFSET;
        for (TestBatch batch : batches.reversed()) {
            if (batch.control() != null) {
                controlOffset = Math.max(controlOffset, batch.baseOffset());
                boolean isAbort = !batch.control().isCommit() && batch.baseOffset() < log.getCommittedOffset();
                firstOffset = batch.control().firstOffset();
                abortOffset = isAbort ? batch.baseOffset() : NO_OFFSET;
            } else if (batch.getEndOffset() > log.getStartOffset()) {
                OffsetRange summary = log.getTransactionHistory().findSummary(firstOffset);
                boolean isSummarized =
                        summary != null && summary.containsOffset(firstOffset) && summary.containsOffset(abortOffset);
                boolean isIndexed = abortOffset != NO_OFFSET && !isSummarized;
                if (log.getTransactionHistory().isAborted(producer.producerId(), batch.baseOffset()) != isIndexed) {
                    throw new AssertionError("Expected isAborted=" + isIndexed + " for " + batch + " and " + summary);
                }
            }
        }
        assertThat(producer.controlOffset()).isEqualTo(controlOffset);
        assertThat(producer.controlNumber()).isEqualTo(controlOffset == NO_OFFSET ? NO_NUMBER : controlOffset + 1);
    }

    /** Returns the first offset of the producer's transaction that is open at {@code endOffset}. */
    static long findFirstOffset(List<TestBatch> batches, long producerId, long endOffset) {
        long firstOffset = NO_OFFSET;
        for (TestBatch batch : batches.reversed()) {
            if (batch.producerId() == producerId && batch.baseOffset() < endOffset) {
                if (batch.control() != null) {
                    break;
                }
                firstOffset = batch.baseOffset();
            }
        }
        return firstOffset;
    }
}
