package io.runflat.testkit.file;

import static io.runflat.common.file.FileSystem.BLOCK_SIZE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.common.file.DiskFullException;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem.OpenMode;
import io.runflat.testkit.SimulatedCrashError;
import io.runflat.testkit.file.SimulatedDiskFaults.Operation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SimulatedFileSystemTest {
    private static final Path ROOT = Path.of("/");
    private static final Path FILE = Path.of("/file");

    private final SimulatedFileSystem fileSystem = new SimulatedFileSystem(new SplittableRandom(1));

    @Test
    void unsyncedWriteSurvivesCrashButNotPowerLoss() throws IOException {
        FileHandle handle = createFile(OpenMode.DIRECT_WRITE);
        handle.write(createBlock(1), 0);
        handle.sync();
        handle.write(createBlock(2), 0);

        fileSystem.crashProcess();
        assertThat(readFile()).containsOnly(2);
        fileSystem.losePower(0);
        assertThat(readFile()).containsOnly(1);
    }

    @Test
    void syncedFileIsLostWithoutDirectorySync() throws IOException {
        fileSystem.openFile(FILE, OpenMode.DIRECT_SYNC_WRITE).write(createBlock(1), 0);
        fileSystem.losePower(0);

        assertThat(fileSystem.exists(FILE)).isFalse();
        assertThat(fileSystem.getUsedBytes()).isZero();
    }

    @Test
    void crashDuringSyncedWriteLosesKeepsOrTearsIt() throws IOException {
        Set<Integer> newByteCounts = new HashSet<>();
        for (int attempt = 0; attempt < 200; attempt++) {
            FileHandle handle = createFile(OpenMode.DIRECT_SYNC_WRITE);
            handle.write(createBlock(0), 0);
            fileSystem.getFaults().crashAfterOperations(0);
            assertThatThrownBy(() -> handle.write(createBlock(1), 0)).isInstanceOf(SimulatedCrashError.class);
            fileSystem.losePower();
            int newByteCount = 0;
            for (byte value : readFile()) {
                newByteCount += value;
            }
            newByteCounts.add(newByteCount);
        }
        assertThat(newByteCounts).contains(0, BLOCK_SIZE).hasSizeGreaterThan(2).allMatch(count -> count % 512 == 0);
    }

    @Test
    void retryOfFailedSyncDoesNotPersistTheData() throws IOException {
        FileHandle handle = createFile(OpenMode.BUFFERED);
        for (int index = 0; index < 16; index++) {
            handle.write(createBlock(1), (long) index * BLOCK_SIZE);
        }
        fileSystem.getFaults().failOperations((operation, _) -> operation == Operation.SYNC);
        assertThatThrownBy(handle::sync).isInstanceOf(IOException.class);
        fileSystem.getFaults().clearFaults();
        handle.sync();
        assertThat(readFile()).containsOnly(1);

        fileSystem.losePower(1);
        assertThat(readFile()).contains(0);
    }

    @Test
    void fullDiskAllowsOverwritesAndReclaimsDeletedFilesOnClose() throws IOException {
        fileSystem.setCapacityBytes(BLOCK_SIZE);
        FileHandle handle = createFile(OpenMode.DIRECT_WRITE);
        handle.write(createBlock(1), 0);
        handle.write(createBlock(2), 0);
        assertThatThrownBy(() -> handle.write(createBlock(3), BLOCK_SIZE)).isInstanceOf(DiskFullException.class);

        fileSystem.deleteIfExists(FILE);
        assertThat(fileSystem.getUsableBytes(ROOT)).isZero();
        handle.close();
        assertThat(fileSystem.getUsableBytes(ROOT)).isEqualTo(BLOCK_SIZE);
    }

    @Test
    void directIoRejectsUnalignedAccess() throws IOException {
        FileHandle handle = createFile(OpenMode.DIRECT_WRITE);

        assertThatThrownBy(() -> handle.write(createBlock(1), 512)).hasMessageContaining("position 512");
        assertThatThrownBy(() -> handle.read(ByteBuffer.allocate(100), 0)).hasMessageContaining("length 100");
    }

    @Test
    void snapshotIsUnaffectedByLaterCorruptionAndWipe() throws IOException {
        createFile(OpenMode.DIRECT_SYNC_WRITE).write(createBlock(1), 0);
        DiskSnapshot snapshot = fileSystem.takeSnapshot();
        fileSystem.corruptByte(FILE, 10);
        assertThat(readFile()[10]).isNotEqualTo((byte) 1);
        fileSystem.wipeDisk();
        assertThat(fileSystem.listFiles()).isEmpty();

        fileSystem.restoreSnapshot(snapshot);
        assertThat(readFile()).containsOnly(1);
    }

    private FileHandle createFile(OpenMode mode) throws IOException {
        FileHandle handle = fileSystem.openFile(FILE, mode);
        fileSystem.syncDirectory(ROOT);
        return handle;
    }

    private byte[] readFile() throws IOException {
        try (FileHandle handle = fileSystem.openFile(FILE, OpenMode.BUFFERED)) {
            ByteBuffer content = ByteBuffer.allocate((int) handle.getSize());
            handle.read(content, 0);
            return content.array();
        }
    }

    private static ByteBuffer createBlock(int value) {
        byte[] block = new byte[BLOCK_SIZE];
        Arrays.fill(block, (byte) value);
        return ByteBuffer.wrap(block);
    }
}
