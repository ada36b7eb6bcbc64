package io.runflat.storage.history;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.ControlBatches;
import io.runflat.storage.ElementCounts;
import io.runflat.storage.TransactionalProducer;
import java.util.ArrayList;
import java.util.List;

/**
 * A {@link TransactionTable} at a committed offset, or one piece of it. Immutable and thread-safe.
 *
 * <p>A piece has the end of the control batches, the purge offset, and the counted lists of its producers, pages and
 * summaries. Times are written as ages.
 */
public final class TransactionImage {
    public static final TransactionImage EMPTY = new TransactionImage(0, 0, List.of(), List.of(), List.of(), 0);

    private static final int PRODUCER_BYTES = 5 * Long.BYTES + 2 * Short.BYTES;
    private static final int MAX_PRODUCERS_PER_PIECE = 2048;
    private static final int MAX_PAGES_PER_PIECE = 32;
    private static final int MAX_SUMMARIES_PER_PIECE = 1024;
    private static final int SUMMARY_BYTES = 2 * Long.BYTES + Integer.BYTES;

    final long controlEndOffset;
    final long purgeOffset;
    final List<TransactionalProducer> producers;
    final List<AbortedPage> pages;
    final List<Summary> summaries;
    private final long captureTimeMs;

    TransactionImage(
            long controlEndOffset,
            long purgeOffset,
            List<TransactionalProducer> producers,
            List<AbortedPage> pages,
            List<Summary> summaries,
            long captureTimeMs) {
        this.controlEndOffset = controlEndOffset;
        this.purgeOffset = purgeOffset;
        this.producers = producers;
        this.pages = pages;
        this.summaries = summaries;
        this.captureTimeMs = captureTimeMs;
    }

    static TransactionImage decodePiece(ByteBuf input, long nowMs) {
        checkFormat(
                input.isReadable(2 * Long.BYTES),
                "Transaction history is truncated: readableBytes=%s",
                input.readableBytes());
        long controlEndOffset = input.readLong();
        long purgeOffset = input.readLong();
        checkFormat(
                0 <= purgeOffset && purgeOffset <= controlEndOffset,
                "Purge offset is not below the last control batch: purgeOffset=%s, controlEndOffset=%s",
                purgeOffset,
                controlEndOffset);
        List<TransactionalProducer> producers = new ArrayList<>();
        for (int count = ElementCounts.readCount(input, PRODUCER_BYTES); count > 0; count--) {
            TransactionalProducer producer = new TransactionalProducer(
                    input.readLong(),
                    input.readShort(),
                    input.readLong(),
                    input.readShort(),
                    input.readLong(),
                    input.readLong(),
                    nowMs - input.readLong());
            checkFormat(
                    producer.controlOffset() >= ControlBatches.NO_OFFSET
                            && producer.controlOffset() < controlEndOffset
                            && (!producer.isOpen() || producer.firstOffset() > producer.controlOffset()),
                    "Transactional producer is invalid: producer=%s, controlEndOffset=%s",
                    producer,
                    controlEndOffset);
            producers.add(producer);
        }
        List<AbortedPage> pages = new ArrayList<>();
        for (int count = ElementCounts.readCount(input, AbortedPage.ENTRY_BYTES); count > 0; count--) {
            pages.add(AbortedPage.decodePage(input));
            checkFormat(
                    pages.getLast().maxControlOffset < controlEndOffset,
                    "Abort batch is above the last control batch: controlOffset=%s, controlEndOffset=%s",
                    pages.getLast().maxControlOffset,
                    controlEndOffset);
        }
        return new TransactionImage(
                controlEndOffset, purgeOffset, producers, pages, decodeSummaries(input, controlEndOffset), nowMs);
    }

    private static List<Summary> decodeSummaries(ByteBuf input, long controlEndOffset) {
        List<Summary> summaries = new ArrayList<>();
        for (int count = ElementCounts.readCount(input, SUMMARY_BYTES); count > 0; count--) {
            Summary summary = new Summary(input.readLong(), input.readLong(), input.readInt());
            checkFormat(
                    summary.endOffset() <= controlEndOffset && summary.entryCount() >= 0,
                    "Summary is invalid: summary=%s, controlEndOffset=%s",
                    summary,
                    controlEndOffset);
            summaries.add(summary);
        }
        return summaries;
    }

    /** Returns 0 for a log that never had a transaction. */
    int getPieceCount() {
        return Math.max(
                Math.max(controlEndOffset == 0 ? 0 : 1, Math.ceilDiv(summaries.size(), MAX_SUMMARIES_PER_PIECE)),
                Math.max(
                        Math.ceilDiv(producers.size(), MAX_PRODUCERS_PER_PIECE),
                        Math.ceilDiv(pages.size(), MAX_PAGES_PER_PIECE)));
    }

    void encodePiece(int pieceIndex, ByteBuf output) {
        output.writeLong(controlEndOffset).writeLong(purgeOffset);
        List<TransactionalProducer> pieceProducers = selectElements(producers, pieceIndex, MAX_PRODUCERS_PER_PIECE);
        output.writeInt(pieceProducers.size());
        for (TransactionalProducer producer : pieceProducers) {
            output.writeLong(producer.producerId()).writeShort(producer.epoch()).writeLong(producer.firstOffset());
            output.writeShort(producer.controlEpoch()).writeLong(producer.controlNumber());
            output.writeLong(producer.controlOffset()).writeLong(captureTimeMs - producer.controlTimeMs());
        }
        List<AbortedPage> piecePages = selectElements(pages, pieceIndex, MAX_PAGES_PER_PIECE);
        output.writeInt(piecePages.size());
        piecePages.forEach(page -> page.encodePage(output));
        List<Summary> pieceSummaries = selectElements(summaries, pieceIndex, MAX_SUMMARIES_PER_PIECE);
        output.writeInt(pieceSummaries.size());
        for (Summary summary : pieceSummaries) {
            output.writeLong(summary.startOffset())
                    .writeLong(summary.endOffset())
                    .writeInt(summary.entryCount());
        }
    }

    long estimateHeapBytes() {
        return (long) producers.size() * PRODUCER_BYTES
                + pages.stream().mapToLong(AbortedPage::getEntryCount).sum() * AbortedPage.ENTRY_BYTES;
    }

    static <T> List<T> selectElements(List<T> elements, int pieceIndex, int countPerPiece) {
        int startIndex = Math.clamp((long) pieceIndex * countPerPiece, 0, elements.size());
        return elements.subList(startIndex, Math.min(startIndex + countPerPiece, elements.size()));
    }
}
