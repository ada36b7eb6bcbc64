package io.runflat.storage.checkpoint;

import io.runflat.storage.file.FormatVersion;
import io.runflat.storage.history.HistoryImage;
import io.runflat.storage.log.LogImage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A record to write. Its body is encoded only then, so that no image is in memory twice. */
record CheckpointRecord(byte type, Supplier<ByteBuffer> bodyEncoder) {
    static List<CheckpointRecord> listRecords(LogImage image) {
        List<CheckpointRecord> records = new ArrayList<>();
        image.unflushedRuns()
                .forEach(run -> records.add(new CheckpointRecord(CheckpointFormat.BATCHES, run::createView)));
        addPieces(CheckpointFormat.HISTORY, image.history(), records);
        if (image.receivedHistory() != null) {
            addPieces(CheckpointFormat.RECEIVED_HISTORY, image.receivedHistory(), records);
        }
        int partCount = records.size();
        records.add(new CheckpointRecord(
                CheckpointFormat.LOG,
                () -> ByteBuffer.allocate(Integer.BYTES + image.state().length)
                        .putInt(partCount)
                        .put(image.state())
                        .flip()));
        return records;
    }

    private static void addPieces(byte type, HistoryImage history, List<CheckpointRecord> records) {
        IntStream.range(0, history.getPieceCount())
                .forEach(index -> records.add(new CheckpointRecord(
                        type,
                        () -> history.encodePiece(index, FormatVersion.CURRENT).nioBuffer())));
    }
}
