package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.RecordBatches;
import io.runflat.storage.file.FormatVersion;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;

/** Skips, backfills and compacts ranges of one log, and knows which of its batches may be absent or removed. */
final class ModelledRanges {
    /** Lookups by timestamp ask for at least this value, and compaction removes no such batch. */
    static final long MIN_LOOKUP_TIMESTAMP_MS = 900;

    private final RandomGenerator random;
    private final boolean hasTransactions;

    /** Skipped, and not reported as durably replaced. */
    private final Set<TestBatch> possiblyAbsent = new HashSet<>();

    /** Bypassed, so that the cache may serve it although it is absent. */
    private final Set<TestBatch> possiblyCached = new HashSet<>();

    private final Set<TestBatch> possiblyRemoved = new HashSet<>();

    /** Where a skip or a whole replacement starts or ends. */
    private final Set<Long> boundaries = new HashSet<>();

    ModelledRanges(RandomGenerator random, boolean hasTransactions) {
        this.random = random;
        this.hasTransactions = hasTransactions;
    }

    /** Returns the model after the skip. The batches in the skipped range have no idempotent producer. */
    LogModel skipRange(PartitionLog log, LogModel model, int newEpoch) {
        LogModel result = model;
        for (int count = random.nextInt(1, 30); count > 0; count--) {
            long offset = result.getEndPosition().offset();
            TestBatch batch = new TestBatch(
                    log.getEndEpoch(),
                    offset,
                    random.nextInt(1, 4),
                    random.nextInt(61, 900),
                    random.nextLong(1_000),
                    -1,
                    0);
            if (hasTransactions && random.nextBoolean()) {
                batch = ModelledTransactions.createBatch(
                        random, result.batches(), result.getEndPosition(), batch.sizeBytes());
            }
            possiblyAbsent.add(batch);
            result = result.withBatch(batch);
        }
        result = result.withMarker(newEpoch);
        boundaries.addAll(List.of(log.getEndOffset(), result.getEndPosition().offset()));
        // The commit reaches the WAL only as a part of the skip.
        log.advanceCommittedOffset(log.getEndOffset());
        SnapshotPiece own = log.createCommittedSnapshot().encodePiece(0, FormatVersion.CURRENT);
        List<byte[]> pieces = new ArrayList<>(List.of(own.history()));
        pieces.addAll(ModelledTransactions.encodePieces(result.batches()));
        LogSnapshot snapshot = null;
        for (int index = 0; index < pieces.size(); index++) {
            snapshot = log.receiveSnapshotPiece(new SnapshotPiece(
                    result.getEndPosition(),
                    index == 0,
                    index == pieces.size() - 1,
                    own.formatVersion(),
                    pieces.get(index)));
        }
        log.skipTo(snapshot, 1_000, 0);
        return result;
    }

    void recordBypassedBatch(TestBatch batch) {
        possiblyAbsent.add(batch);
        possiblyCached.add(batch);
        boundaries.addAll(List.of(batch.baseOffset(), batch.getEndOffset()));
    }

    /** Starts to replace some of the {@code committed} batches, whether they are held, absent or only in memory. */
    void replaceRange(PartitionLog log, List<TestBatch> committed) {
        int firstIndex = random.nextInt(committed.size());
        List<TestBatch> batches =
                committed.subList(firstIndex, Math.min(committed.size(), firstIndex + random.nextInt(1, 40)));
        long startOffset = batches.getFirst().baseOffset();
        long endOffset = batches.getLast().getEndOffset();
        boolean compacts = random.nextInt(3) == 0;
        RangeWriter writer = log.getRanges().createWriter(startOffset, endOffset, WorkClass.BACKFILL);
        for (List<TestBatch> piece : batches.stream()
                .gather(Gatherers.<TestBatch>windowFixed(random.nextInt(4, 20)))
                .toList()) {
            ByteBuf data = Unpooled.buffer();
            for (TestBatch batch : piece) {
                if (compacts && batch.timestampMs() < MIN_LOOKUP_TIMESTAMP_MS && random.nextBoolean()) {
                    possiblyRemoved.add(batch);
                    RecordBatches.writeEmptyBatch(data, batch.epoch(), batch.baseOffset(), batch.recordCount());
                } else {
                    data.writeBytes(batch.encodeBatch());
                }
            }
            writer.appendData(data, () -> {
                // A full disk has rejected this piece, so the replacement ends before it.
                if (writer.getEndOffset() < piece.getLast().getEndOffset()) {
                    boundaries.add(writer.getEndOffset());
                }
            });
        }
        boundaries.addAll(List.of(startOffset, endOffset));
        if (random.nextInt(10) == 0) {
            writer.abortRange();
            return;
        }
        writer.commitRange(
                null,
                isReplaced -> batches.stream()
                        .filter(batch -> isReplaced && batch.getEndOffset() <= writer.getEndOffset())
                        .forEach(possiblyAbsent::remove));
    }

    /** What is below the contiguous durable offset must never be absent again, unless it is deleted. */
    void observeContiguousOffset(PartitionLog log, List<TestBatch> visible) {
        long offset = log.getRanges().getContiguousDurableOffset();
        assertThat(offset).isLessThanOrEqualTo(log.getDurableOffset());
        if (!possiblyAbsent.isEmpty()) {
            visible.stream().filter(batch -> batch.getEndOffset() <= offset).forEach(possiblyAbsent::remove);
        }
    }

    /** A crash leaves all of a replacement or none. */
    void checkBoundaries(PartitionLog log) {
        for (AbsentRange absent : log.getRanges().listAbsentRanges()) {
            assertThat(boundaries).contains(absent.range().endOffset());
            if (absent.range().startOffset() > log.getStartOffset()) {
                assertThat(boundaries).contains(absent.range().startOffset());
            }
        }
    }

    boolean mayBeRemoved(TestBatch batch) {
        return possiblyRemoved.contains(batch);
    }

    /** Checks a read that has asked for {@code offset}, which is in the first of {@code expected}. */
    void checkRead(PartitionLog log, long offset, ReadStatus status, ByteBuf output, List<TestBatch> expected) {
        boolean isAbsent = log.getRanges().listAbsentRanges().stream()
                .anyMatch(absent -> absent.range().containsOffset(offset));
        if (isAbsent) {
            assertThat(possiblyAbsent).contains(expected.getFirst());
            if (!output.isReadable() || !possiblyCached.contains(expected.getFirst())) {
                assertThat(status).isEqualTo(ReadStatus.ABSENT);
                return;
            }
        }
        assertThat(status).isEqualTo(output.isReadable() ? ReadStatus.OK : ReadStatus.PENDING);
        for (int index = 0; output.isReadable(); index++) {
            TestBatch batch = expected.get(index);
            ByteBuf actual = output.readSlice(RecordBatches.getSize(output, output.readerIndex()));
            if (RecordBatches.isGap(actual, 0)) {
                assertThat(possiblyRemoved).contains(batch);
                assertThat(RecordBatches.getBaseOffset(actual, 0)).isEqualTo(Math.max(offset, batch.baseOffset()));
                assertThat(RecordBatches.getEndOffset(actual, 0)).isEqualTo(batch.getEndOffset());
            } else {
                assertThat(actual).isEqualTo(batch.encodeBatch());
            }
        }
    }
}
