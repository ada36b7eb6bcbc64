package io.runflat.storage;

import static io.runflat.common.file.FileSystem.BLOCK_SIZE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.common.DirectoryId;
import io.runflat.testkit.file.DiskSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One block of a WAL file is unreadable at start-up. */
final class UnreadableWalBlockTest {
    private static final long CHECKPOINT_INTERVAL_MS = 5_000;

    private record Block(Path file, long position) {}

    private final SimulatedStorage storage = new SimulatedStorage(6);
    private final List<TestBatch> batches = new ArrayList<>();
    private DirectoryId originalId;

    @Test
    void checkpointedLargeBatchDoesNotPreventTheStart() throws IOException {
        writeCheckpointedBatches(4_000, 100);
        Block block = findBlock(batches.getLast(), ".data");

        startWithUnreadableBlock(block);

        assertThat(storage.directory.getId()).isEqualTo(originalId);
        assertThat(storage.findLog(0).getEndOffset())
                .isEqualTo(batches.getLast().getEndOffset());
    }

    @Test
    void firstBlockOfAnyFileBeforeOrAfterTheLiveFramesDoesNotPreventTheStart() {
        writeCheckpointedBatches(200, 100);
        DiskSnapshot snapshot = storage.fileSystem.takeSnapshot();
        assertThat(storage.listFiles(".wal")).hasSizeGreaterThan(1);

        for (Path file : storage.listFiles(".wal")) {
            storage.fileSystem.restoreSnapshot(snapshot);
            startWithUnreadableBlock(new Block(file, 0));
            assertNothingIsLost();
            storage.losePower();
        }
    }

    /** The error may be transient, so recovery must not discard a frame because of it. */
    @ParameterizedTest
    @ValueSource(ints = {200, 4_000})
    void noBlockCausesALoss(int batchBytes) throws IOException {
        writeCheckpointedBatches(batchBytes, 100);
        storage.startDirectory();
        batches.addAll(storage.appendCommittedBatches(storage.findLog(0), 20, batchBytes));
        storage.losePower();
        DiskSnapshot snapshot = storage.fileSystem.takeSnapshot();
        List<Path> files = new ArrayList<>(storage.listFiles(".wal"));
        files.addAll(storage.listFiles(".data"));
        int rejectionCount = 0;

        for (Path file : files) {
            storage.fileSystem.restoreSnapshot(snapshot);
            long fileBytes = storage.fileSystem.getFileSize(file);
            for (long position = 0; position < fileBytes; position += BLOCK_SIZE) {
                storage.fileSystem.restoreSnapshot(snapshot);
                try {
                    startWithUnreadableBlock(new Block(file, position));
                } catch (RuntimeException e) {
                    assertThat(e).hasMessageContaining(file.toString());
                    rejectionCount++;
                }
                storage.restartAfterPowerLoss();
                assertNothingIsLost();
                storage.losePower();
            }
        }
        assertThat(rejectionCount).isPositive();
    }

    @Test
    void unreadableLiveFrameIsReportedWithItsFile() throws IOException {
        writeCheckpointedBatches(200, 100);
        storage.startDirectory();
        TestBatch batch =
                storage.appendCommittedBatches(storage.findLog(0), 1, 200).getFirst();
        storage.losePower();
        Block block = findBlock(batch, ".wal");

        assertThatThrownBy(() -> startWithUnreadableBlock(block))
                .hasMessageContaining("position " + block.position() + " of " + block.file());
    }

    private void writeCheckpointedBatches(int batchBytes, int batchCount) {
        storage.config = storage.config
                .withSharing(new StorageConfig.Sharing(1_024, 0.8, 4, 256 * 1024))
                .withScrub(new StorageConfig.Scrub(0, CHECKPOINT_INTERVAL_MS));
        originalId = storage.startDirectory().directory.getId();
        batches.addAll(storage.appendCommittedBatches(storage.createLog(0), batchCount, batchBytes));
        storage.scheduler.runForMs(2 * CHECKPOINT_INTERVAL_MS);
        storage.losePower();
    }

    private void startWithUnreadableBlock(Block block) {
        new ReadInterceptor(storage.fileSystem, (file, position, sizeBytes) -> {
                    if (file.equals(block.file())
                            && position <= block.position()
                            && block.position() < position + sizeBytes) {
                        throw new IOException("Input/output error");
                    }
                })
                .startDirectory(storage);
    }

    private void assertNothingIsLost() {
        assertThat(storage.directory.getId()).isEqualTo(originalId);
        storage.assertLogEndsWith(storage.findLog(0), batches);
    }

    private Block findBlock(TestBatch batch, String fileSuffix) throws IOException {
        String pattern = new String(batch.toBytes(), ISO_8859_1);
        for (Path file : storage.listFiles(fileSuffix)) {
            int index = new String(DirectoryImage.readFile(storage, file), ISO_8859_1).indexOf(pattern);
            if (index >= 0) {
                return new Block(file, index - index % BLOCK_SIZE);
            }
        }
        throw new AssertionError("No file with suffix " + fileSuffix + " contains " + batch);
    }
}
