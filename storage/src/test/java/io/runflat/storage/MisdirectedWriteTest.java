package io.runflat.storage;

import static io.runflat.common.file.FileSystem.BLOCK_SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two logs have batches with the same offsets, epochs and sizes, and blocks of one are written over the other. */
final class MisdirectedWriteTest {
    private final SimulatedStorage storage = new SimulatedStorage(2).startDirectory();

    @ParameterizedTest
    @CsvSource({"false, 0, 1", "false, 1, 1", "false, 0, 1000", "true, 0, 1", "true, 1, 1", "true, 0, 1000"})
    void foreignBatchesAreNeverServed(boolean isCompressible, int firstBlock, int blockCount) throws IOException {
        int batchBytes = 333 | (isCompressible ? TestBatch.COMPRESSIBLE_REMAINDER : 0);
        List<TestBatch> batches = storage.appendCommittedBatches(storage.createLog(0), 300, batchBytes);
        storage.appendCommittedBatches(storage.createLog(1), 300, batchBytes);
        storage.closeDirectory();
        try (FileHandle source = storage.fileSystem.openFile(findSegment(1), OpenMode.BUFFERED);
                FileHandle target = storage.fileSystem.openFile(findSegment(0), OpenMode.BUFFERED)) {
            ByteBuffer blocks = ByteBuffer.allocate(blockCount * BLOCK_SIZE);
            source.read(blocks, (long) firstBlock * BLOCK_SIZE);
            target.write(blocks.flip(), (long) firstBlock * BLOCK_SIZE);
        }

        PartitionLog log = storage.startDirectory().findLog(0);

        for (TestBatch batch : batches) {
            ByteBuf output = Unpooled.buffer();
            if (storage.readOnce(log, batch.baseOffset(), 1, output) == ReadStatus.OK) {
                assertThat(output).isEqualTo(batch.encodeBatch());
            }
        }
        assertThat(log.getDamage().findCorruptRange(0)).isNotNull();
    }

    private Path findSegment(int partitionIndex) {
        return storage.listFiles(".log").stream()
                .filter(file -> file.toString().contains(SimulatedStorage.getPartitionId(partitionIndex) + "_0_"))
                .findFirst()
                .orElseThrow();
    }
}
