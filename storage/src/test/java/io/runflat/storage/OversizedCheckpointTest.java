package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryId;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.storage.file.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Format version 1 has a log's whole history in one record, which grows without limit. */
class OversizedCheckpointTest {
    private static final Path CHECKPOINT = SimulatedStorage.PATH.resolve("checkpoint");
    private static final int PRODUCER_COUNT = 2_650_000;
    private static final byte VERSION_1_LOG = 3;

    private final SimulatedStorage storage = new SimulatedStorage(1).startDirectory();
    private long position;

    @Test
    void version1RecordAbove256MibOpensWithTheLogsAfterIt() throws IOException {
        DirectoryId originalId = storage.directory.getId();
        List<TestBatch> batches = storage.appendCommittedBatches(storage.createLog(0), 3_000, 300);
        storage.closeDirectory();
        storage.losePower();
        insertVersion1Log();

        storage.openDirectory();

        assertThat(storage.directory.getId()).isEqualTo(originalId);
        storage.scheduler.runUntilComplete(storage.directory.start(SimulatedStorage.FORMATION_ID));
        storage.assertLogEndsWith(storage.findLog(0), batches);
        ProducerHistory history = storage.findLog(1).getProducerHistory();
        assertThat(LongStream.range(0, PRODUCER_COUNT)
                        .filter(id -> history.classifyBatch(id, (short) 0, 0, 1) == id)
                        .count())
                .isEqualTo(PRODUCER_COUNT);
    }

    /** Rewrites the checkpoint with the large record after its header record. */
    private void insertVersion1Log() throws IOException {
        try (FileHandle file = storage.fileSystem.openFile(CHECKPOINT, FileSystem.OpenMode.BUFFERED)) {
            ByteBuffer original = ByteBuffer.allocate((int) file.getSize());
            file.read(original, 0);
            original.flip();
            while (original.remaining() > 9 && original.getInt(original.position()) > 0) {
                byte[] body = new byte[original.getInt()];
                original.getInt();
                byte type = original.get();
                original.get(body);
                boolean isHeader = position == 0;
                writeRecord(file, type, ByteBuffer.wrap(body));
                if (isHeader) {
                    writeRecord(file, VERSION_1_LOG, encodeVersion1Log());
                    assertThat(position).isGreaterThan(256 << 20);
                }
            }
        }
    }

    /** Partition 1 with one batch of each producer, all of them deleted by retention. */
    private static ByteBuffer encodeVersion1Log() {
        ByteBuffer body = ByteBuffer.allocate(104 * PRODUCER_COUNT + 1024);
        body.putInt(0).putLong(1).putLong(2).putInt(1).putLong(99).putLong(1);
        body.putLong(PRODUCER_COUNT)
                .putLong(PRODUCER_COUNT)
                .putLong(PRODUCER_COUNT)
                .putLong(PRODUCER_COUNT);
        body.putInt(1).putInt(1).putLong(0).putInt(PRODUCER_COUNT);
        long oneBatchInSlot0 = 1L << 32 | 1 << 8;
        for (long producerId = 0; producerId < PRODUCER_COUNT; producerId++) {
            body.putLong(producerId)
                    .putLong(oneBatchInSlot0)
                    .putLong(0)
                    .putLong(producerId)
                    .putLong(1);
            body.position(body.position() + 8 * Long.BYTES);
        }
        return body.putInt(0).flip();
    }

    private void writeRecord(FileHandle file, byte type, ByteBuffer body) throws IOException {
        int length = body.remaining();
        int checksum = Checksums.computeChecksum(position << 8 | type, body, 0, length);
        file.write(
                ByteBuffer.allocate(9).putInt(length).putInt(checksum).put(type).flip(), position);
        file.write(body, position + 9);
        position += 9 + length;
    }
}
