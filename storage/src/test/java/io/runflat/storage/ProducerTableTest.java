package io.runflat.storage;

import static io.runflat.storage.ProducerHistory.NEXT_IN_SEQUENCE;
import static io.runflat.storage.ProducerHistory.OLD_DUPLICATE;
import static io.runflat.storage.ProducerHistory.OUT_OF_ORDER_SEQUENCE;
import static io.runflat.storage.ProducerHistory.OVERLAPPING_SEQUENCE;
import static io.runflat.storage.ProducerHistory.STALE_PRODUCER_EPOCH;
import static io.runflat.storage.ProducerHistory.UNKNOWN_PRODUCER;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.TransactionalProducerIds;
import io.runflat.storage.file.FormatVersion;
import io.runflat.storage.history.ProducerRows;
import io.runflat.storage.history.ProducerTable;
import org.junit.jupiter.api.Test;

final class ProducerTableTest {
    private static final int MAX_TIMESTAMP_INDEX = 35;
    private static final int PRODUCER_EPOCH_INDEX = 51;

    private final ProducerTable table = new ProducerTable();

    @Test
    void newProducerOrEpochStartsAtSequenceZero() {
        assertThat(classifyBatch(1, 0, 0, 1)).isEqualTo(NEXT_IN_SEQUENCE);
        assertThat(classifyBatch(1, 0, 4, 1)).isEqualTo(UNKNOWN_PRODUCER);
        recordBatch(1, 3, 0, 2, 100, 0);

        assertThat(classifyBatch(1, 2, 2, 1)).isEqualTo(STALE_PRODUCER_EPOCH);
        assertThat(classifyBatch(1, 4, 2, 1)).isEqualTo(OUT_OF_ORDER_SEQUENCE);
        assertThat(classifyBatch(1, 4, 0, 2)).isEqualTo(NEXT_IN_SEQUENCE);
        assertThat(classifyBatch(1, 3, 0, 2)).isEqualTo(100);
        assertThat(classifyBatch(1, 3, 0, 1)).isEqualTo(OVERLAPPING_SEQUENCE);
    }

    @Test
    void sequenceWrapsAfterTheMaximum() {
        recordBatch(1, 0, Integer.MAX_VALUE - 1, 3, 0, 0);

        assertThat(classifyBatch(1, 0, 1, 1)).isEqualTo(NEXT_IN_SEQUENCE);
    }

    @Test
    void oldDuplicateIsRecognizedOnlyWithinTheContiguousRun() {
        int firstSequence = Integer.MAX_VALUE - 3;
        for (int index = 0; index < 8; index++) {
            recordBatch(1, 0, (firstSequence + 2 * index) & Integer.MAX_VALUE, 2, 2L * index, 0);
        }

        assertThat(classifyBatch(1, 0, firstSequence, 2)).isEqualTo(OLD_DUPLICATE);
        assertThat(classifyBatch(1, 0, 0, 2)).isEqualTo(OLD_DUPLICATE);
        assertThat(classifyBatch(1, 0, 0, 3)).isEqualTo(OVERLAPPING_SEQUENCE);
        assertThat(classifyBatch(1, 0, firstSequence - 1, 1)).isEqualTo(OUT_OF_ORDER_SEQUENCE);
        assertThat(classifyBatch(1, 0, 13, 1)).isEqualTo(OUT_OF_ORDER_SEQUENCE);
        assertThat(classifyBatch(1, 0, -1, 1)).isEqualTo(OUT_OF_ORDER_SEQUENCE);

        recordBatch(1, 0, 50, 1, 16, 0);
        assertThat(classifyBatch(1, 0, 12, 2)).isEqualTo(OUT_OF_ORDER_SEQUENCE);
        table.truncateTo(16);
        assertThat(classifyBatch(1, 0, 0, 2)).isEqualTo(OLD_DUPLICATE);
    }

    @Test
    void truncationRestoresThePreviousEpochAndItsBatches() {
        for (int index = 0; index < 12; index++) {
            recordBatch(1, index / 6, index % 6, 1, index, 0);
        }
        table.truncateTo(6);

        assertThat(classifyBatch(1, 0, 1, 1)).isEqualTo(1);
        assertThat(classifyBatch(1, 0, 6, 1)).isEqualTo(NEXT_IN_SEQUENCE);
        table.truncateTo(0);
        assertThat(classifyBatch(1, 0, 6, 1)).isEqualTo(UNKNOWN_PRODUCER);
    }

    @Test
    void onlyOldAndCommittedProducersExpire() {
        recordBatch(1, 0, 0, 1, 0, 1_000);
        recordBatch(2, 0, 0, 1, 1, 9_000);
        recordBatch(3, 0, 0, 1, 2, 1_000);
        table.advanceCommittedOffset(2);
        ProducerTables.evictProducers(table, 5_000, 2);

        assertThat(classifyBatch(1, 0, 1, 1)).isEqualTo(UNKNOWN_PRODUCER);
        assertThat(classifyBatch(2, 0, 0, 1)).isEqualTo(1);
        assertThat(classifyBatch(3, 0, 0, 1)).isEqualTo(2);
    }

    @Test
    void version1EncodingKeepsAgesAndTakes104BytesPerProducer() {
        int producerCount = 1_000;
        for (int id = 0; id < producerCount; id++) {
            recordBatch(id, 0, 0, 1, id, id);
        }
        table.advanceCommittedOffset(producerCount);
        ByteBuf encoded = Unpooled.buffer();
        table.captureCommittedRows(producerCount).encodePiece(0, encoded, 1);
        assertThat(encoded.readableBytes()).isEqualTo(Integer.BYTES + 104 * producerCount);

        table.replaceWith(new ProducerTable());
        table.decodePiece(encoded, 1, -1_000_000);
        ProducerTables.evictProducers(table, -1_000_010, producerCount);

        assertThat(classifyBatch(producerCount - 10, 0, 0, 1)).isEqualTo(producerCount - 10);
        assertThat(classifyBatch(producerCount - 11, 0, 1, 1)).isEqualTo(UNKNOWN_PRODUCER);
    }

    @Test
    void checksumCoversTheRecordsAndRollsBackWithTruncation() {
        for (int sequence = 0; sequence < 7; sequence++) {
            table.recordBatch(createBatch(1, sequence, sequence), 0, 0, 0);
        }
        table.truncateTo(5);

        for (int sequence = 0; sequence < 5; sequence++) {
            ByteBuf batch = createBatch(1, sequence, sequence);
            assertThat(table.findBatch(batch.setLong(MAX_TIMESTAMP_INDEX, 99), 0) != null)
                    .isTrue();
            assertThat(table.findBatch(batch.setByte(70, ~batch.getByte(70)), 0) != null)
                    .isFalse();
        }
    }

    @Test
    void capturedRowsIgnoreLaterChangesAndKeepChecksumsOnlyInVersion2() {
        int producerCount = 2_500;
        for (int id = 0; id < producerCount; id++) {
            table.recordBatch(createBatch(id, 0, id), 0, 0, 0);
        }
        table.advanceCommittedOffset(producerCount);
        table.recordBatch(createBatch(7, 1, producerCount), 0, 0, 0);
        ProducerRows rows = table.captureCommittedRows(0);
        assertThat(classifyBatch(7, 0, 1, 1)).isEqualTo(producerCount);
        table.advanceCommittedOffset(producerCount + 1);
        ProducerTables.evictProducers(table, 1, producerCount + 1);
        table.recordBatch(createBatch(9_999, 0, producerCount + 1), 0, 0, 0);

        for (int version = 1; version <= 2; version++) {
            ProducerTable decoded = new ProducerTable();
            for (int pieceIndex = 0; pieceIndex < rows.getPieceCount(); pieceIndex++) {
                ByteBuf piece = Unpooled.buffer(0, ProducerRows.MAX_PIECE_BYTES);
                rows.encodePiece(pieceIndex, piece, version);
                decoded.decodePiece(piece, version, 0);
            }
            assertThat(decoded.getProducerCount()).isEqualTo(producerCount);
            for (int id = 0; id < producerCount; id++) {
                assertThat(decoded.classifyBatch(createBatch(id, 0, id), 0)).isEqualTo(id);
                assertThat(decoded.classifyBatch(id, (short) 0, 1, 1)).isEqualTo(NEXT_IN_SEQUENCE);
                assertThat(decoded.findBatch(createBatch(id, 0, id), 0) != null).isEqualTo(version == 2);
            }
        }
    }

    @Test
    void tableThatWasAheadOfItsLogRecordsOtherBatchesAtThoseOffsets() {
        for (int sequence = 0; sequence < 4; sequence++) {
            recordBatch(1, 0, sequence, 1, 10 + sequence, 0);
        }
        recordBatch(2, 0, 0, 1, 14, 0);
        table.advanceCommittedOffset(15);

        table.removeBatchesFrom(12, 0);

        assertThat(classifyBatch(1, 0, 1, 1)).isEqualTo(11);
        assertThat(classifyBatch(1, 0, 2, 1)).isEqualTo(NEXT_IN_SEQUENCE);
        recordBatch(2, 0, 0, 2, 12, 0);
        assertThat(classifyBatch(2, 0, 0, 2)).isEqualTo(12);
    }

    @Test
    void copiesOfSeveralElectionsStayWithinTheirShareAndIncludeTheNewest() {
        int producerCount = 510;
        table.expireInheritedRows(Long.MIN_VALUE, 0.25);
        for (int epoch = 0; epoch < 8; epoch++) {
            for (int id = 0; id < producerCount; id++) {
                long epochStartOffset = (long) epoch * producerCount;
                table.recordBatch(createBatch(id, epoch, epochStartOffset + id), 0, epochStartOffset, 0);
            }
        }
        table.advanceCommittedOffset(8L * producerCount);

        ProducerRows rows = table.captureCommittedRows(0);
        ByteBuf encoded = Unpooled.buffer();
        for (int pieceIndex = 0; pieceIndex < rows.getPieceCount(); pieceIndex++) {
            rows.encodePiece(pieceIndex, encoded, FormatVersion.CURRENT);
        }
        assertThat(encoded.readableBytes() / ProducerRows.getRowBytes(FormatVersion.CURRENT))
                .isBetween(producerCount * 5 / 4, producerCount * 5 / 4 + 5);
        assertThat(table.hasInheritedBatch(createBatch(producerCount - 1, 6, 0), 0))
                .isTrue();
    }

    @Test
    void transactionalAndOtherProducersHaveSeparatePages() {
        long transactionalId = TransactionalProducerIds.createId(0, 1);
        recordBatch(transactionalId, 0, 0, 1, 0, 0);
        ProducerTables.evictProducers(table, 1, 1);
        recordBatch(1, 0, 0, 1, 1, 0);
        table.advanceCommittedOffset(2);
        ProducerTables.evictProducers(table, 1, 2);
        assertThat(table.mayHaveEvictedBatches(transactionalId)).isTrue();
        assertThat(table.hasForgottenTransactionalProducers()).isFalse();

        table.listPages().forEach(table::forgetPage);

        assertThat(table.hasForgottenTransactionalProducers()).isTrue();
        assertThat(table.findExpiredEndOffset(1)).isEqualTo(2);
        assertThat(table.findExpiredEndOffset(2)).isZero();
    }

    private static ByteBuf createBatch(long producerId, int sequence, long offset) {
        return new TestBatch(1, offset, 1, 100, 0, producerId, sequence).encodeBatch();
    }

    private void recordBatch(long producerId, int epoch, int baseSequence, int recordCount, long offset, long nowMs) {
        ByteBuf batch = new TestBatch(1, offset, recordCount, 61, 0, producerId, baseSequence).encodeBatch();
        table.recordBatch(batch.setShort(PRODUCER_EPOCH_INDEX, epoch), 0, 0, nowMs);
    }

    private long classifyBatch(long producerId, int epoch, int baseSequence, int recordCount) {
        return table.classifyBatch(producerId, (short) epoch, baseSequence, recordCount);
    }
}
