package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Garbage collection deletes a shared file only once no segment needs a batch from it. */
final class IncompleteCopyTest {
    private static final int BATCH_SIZE = 4_000;
    private static final int BATCH_COUNT = 200;

    private final Set<Path> deniedFiles = new HashSet<>();
    private SimulatedStorage storage;
    private List<TestBatch> batches;
    private Path sharedFile;
    private Path laterSharedFile;

    /** Two logs alternate, so each shared file holds batches of both. */
    @BeforeEach
    void writeLogs() {
        storage = new SimulatedStorage(6);
        batches = new ArrayList<>();
        storage.config = storage.config.withSharing(new StorageConfig.Sharing(1_024, 0.8, 4, 64 * 1024));
        new DeniedFiles(storage.fileSystem, deniedFiles).startDirectory(storage);
        PartitionLog log = storage.createLog(0);
        PartitionLog otherLog = storage.createLog(1);
        for (int count = 0; count < BATCH_COUNT; count++) {
            batches.addAll(storage.appendCommittedBatches(log, 1, BATCH_SIZE));
            storage.appendCommittedBatches(otherLog, 1, BATCH_SIZE);
        }
        storage.scheduler.runForMs(1_000);
        sharedFile = storage.listFiles(".data").get(5);
        laterSharedFile = storage.listFiles(".data").get(15);
    }

    /** Without its segment file, the files that a segment needs are unknown. */
    @ParameterizedTest
    @ValueSource(strings = {".data", ".log"})
    void batchesSurviveACollectionThatMayNotReadThem(String suffix) {
        deniedFiles.addAll(suffix.equals(".data") ? List.of(sharedFile) : storage.listFiles(suffix));
        collectGarbage();

        storage.restartAfterPowerLoss();
        storage.scheduler.runForMs(20_000);

        assertFileWasReleased();
    }

    @Test
    void retainedFileDoesNotDelayTheDeletionOfLaterOnes() {
        deniedFiles.add(sharedFile);
        collectGarbage();

        assertThat(storage.listFiles(".data")).contains(sharedFile).doesNotContain(laterSharedFile);
    }

    @Test
    void fileThatIsRestoredAfterTheCopyIsCopiedAgain() throws IOException {
        ByteBuffer backup = readFile(sharedFile);
        storage.fileSystem.deleteIfExists(sharedFile);
        collectGarbage();

        try (FileHandle file = storage.fileSystem.openFile(sharedFile, OpenMode.BUFFERED)) {
            file.write(backup, 0);
        }
        storage.scheduler.runForMs(20_000);

        assertFileWasReleased();
    }

    @Test
    void repairReleasesTheFile() {
        deniedFiles.add(sharedFile);
        collectGarbage();

        PartitionLog log = storage.findLog(0);
        OffsetRange range = log.getDamage().findCorruptRange(0);
        storage.repairRange(log, batches.subList((int) range.startOffset(), (int) range.endOffset()));
        storage.scheduler.runForMs(5_000);

        assertFileWasReleased();
    }

    @Test
    void deletionOfTheLogReleasesTheFile() {
        deniedFiles.add(sharedFile);
        collectGarbage();

        storage.getStore(0).deleteLog(storage.findLog(0));
        storage.scheduler.runForMs(5_000);

        assertThat(storage.listFiles(".data")).doesNotContain(sharedFile);
        assertThat(storage.fileSystem.listFiles()).noneMatch(IncompleteCopyTest::isMarker);
    }

    @Test
    void copyIsNotReplacedByOneWithFewerBatches() {
        deniedFiles.add(sharedFile);
        collectGarbage();

        deniedFiles.clear();
        deniedFiles.addAll(storage.listFiles(".copy"));
        storage.scheduler.runForMs(20_000);
        storage.restartAfterPowerLoss();
        storage.scheduler.runForMs(20_000);

        assertFileWasReleased();
    }

    @Test
    void corruptCopyIsWrittenAgainFromItsSharedFile() throws IOException {
        ByteBuffer backup = readFile(sharedFile);
        collectGarbage();
        try (FileHandle file = storage.fileSystem.openFile(sharedFile, OpenMode.BUFFERED)) {
            file.write(backup, 0);
        }
        TestBatch batch = batches.stream()
                .filter(candidate -> findPosition(backup, candidate) >= 0)
                .findFirst()
                .orElseThrow();
        for (Path copy : storage.listFiles(".copy")) {
            int position = findPosition(readFile(copy), batch);
            if (position >= 0) {
                storage.fileSystem.corruptByte(copy, position + 100);
            }
        }

        storage.assertLogEndsWith(storage.findLog(0), batches);
        storage.scheduler.runForMs(5_000);

        assertFileWasReleased();
    }

    @Test
    void powerLossAtAnyPointLosesNothing() {
        boolean hasCrashed = true;
        for (int operationCount = 0; hasCrashed; operationCount += 5) {
            writeLogs();
            deniedFiles.add(sharedFile);
            storage.fileSystem.getFaults().crashAfterOperations(operationCount);
            collectGarbage();
            deniedFiles.clear();
            storage.scheduler.runForMs(5_000);
            hasCrashed = storage.fileSystem.getFaults().hasCrashed();

            storage.process.losePower();
            storage.fileSystem.losePower();
            storage.startDirectory().scheduler.runForMs(10_000);
            storage.assertLogEndsWith(storage.findLog(0), batches);
        }
    }

    private void collectGarbage() {
        storage.getStore(1).deleteLog(storage.findLog(1));
        storage.scheduler.runForMs(5_000);
    }

    private void assertFileWasReleased() {
        storage.restartAfterPowerLoss();
        storage.assertLogEndsWith(storage.findLog(0), batches);
        assertThat(storage.listFiles(".data")).doesNotContain(sharedFile);
        assertThat(storage.fileSystem.listFiles()).noneMatch(IncompleteCopyTest::isMarker);
    }

    private static boolean isMarker(Path path) {
        return path.toString().contains(".needs-");
    }

    private static int findPosition(ByteBuffer content, TestBatch batch) {
        return ByteBufUtil.indexOf(
                Unpooled.wrappedBuffer(batch.toBytes()),
                Unpooled.wrappedBuffer(content.duplicate().clear()));
    }

    private ByteBuffer readFile(Path path) throws IOException {
        try (FileHandle file = storage.fileSystem.openFile(path, OpenMode.BUFFERED)) {
            ByteBuffer content = ByteBuffer.allocate((int) file.getSize());
            file.read(content, 0);
            return content.flip();
        }
    }
}
