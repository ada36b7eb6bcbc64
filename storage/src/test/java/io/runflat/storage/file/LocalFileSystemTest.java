package io.runflat.storage.file;

import static io.runflat.common.file.FileSystem.BLOCK_SIZE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.common.file.DiskFullException;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

final class LocalFileSystemTest {
    private final LocalFileSystem fileSystem = new LocalFileSystem();

    @TempDir
    Path directory;

    @Test
    void directReadStopsAtAnUnalignedEndOfFile() throws IOException {
        Path path = Files.write(directory.resolve("file"), new byte[BLOCK_SIZE + 100]);

        try (FileHandle file = fileSystem.openFile(path, OpenMode.DIRECT_READ)) {
            assertThat(file.read(Blocks.allocateBuffer(4 * BLOCK_SIZE), 0)).isEqualTo(BLOCK_SIZE + 100);
            assertThat(file.read(Blocks.allocateBuffer(BLOCK_SIZE), 8 * BLOCK_SIZE))
                    .isZero();
        }
    }

    /** A buffered read leaves a temporary buffer in the JDK's cache, which direct I/O with a heap buffer would leak. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void directOpenLeaksNoNativeMemory() throws IOException {
        int roundCount = 64;
        ByteBuffer content = ByteBuffer.allocate(8 << 20);
        Path path = Files.write(directory.resolve("file"), content.array());
        long initialBytes = readAnonymousMemoryBytes();

        for (int round = 0; round < roundCount; round++) {
            try (FileHandle file = fileSystem.openFile(path, OpenMode.BUFFERED_READ)) {
                file.read(content.clear(), 0);
            }
            fileSystem.openFile(path, OpenMode.DIRECT_READ).close();
        }

        assertThat(readAnonymousMemoryBytes() - initialBytes).isLessThan((long) roundCount * content.capacity() / 4);
    }

    private static long readAnonymousMemoryBytes() throws IOException {
        String status = Files.readString(Path.of("/proc/self/status"));
        return 1024 * Long.parseLong(status.replaceAll("(?s).*RssAnon:\\s*(\\d+).*", "$1"));
    }

    /** The {@code net} directory of a zombie process opens, and reading its entries fails. */
    @Test
    @EnabledOnOs(OS.LINUX)
    @Timeout(30)
    void errorDuringAListingIsAnIoException() throws Exception {
        Process parent = new ProcessBuilder("sh", "-c", "sleep 0.5 & echo $!; exec sleep 30").start();
        try {
            Path zombie = Path.of("/proc", parent.inputReader().readLine());
            while (!Files.readString(zombie.resolve("status")).contains("zombie")) {
                Thread.sleep(10);
            }

            assertThatThrownBy(() -> fileSystem.listDirectory(zombie.resolve("net")))
                    .isInstanceOf(IOException.class);
        } finally {
            parent.destroyForcibly();
        }
    }

    @Test
    void readOnlyOpenCreatesNoFile() {
        assertThatThrownBy(() -> fileSystem.openFile(directory.resolve("missing"), OpenMode.DIRECT_READ))
                .isInstanceOf(NoSuchFileException.class);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void syncsNoAncestorAboveTheMountPoint() throws IOException {
        Path throughProc = Path.of("/proc/self/root" + directory);
        assertThatThrownBy(() -> fileSystem.syncDirectory(Path.of("/proc"))).isInstanceOf(IOException.class);

        assertThatNoException().isThrownBy(() -> fileSystem.syncAncestors(throughProc));
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void syncsEachWriteWhereDirectIoIsRejected() throws IOException {
        int dataSyncFlag = 0x1000;
        Path device = Path.of("/dev/full");
        try (FileHandle _ = fileSystem.openFile(device, OpenMode.DIRECT_WRITE)) {
            assertThat(readDescriptorInfo(device)).singleElement().satisfies(info -> {
                String flags = info.replaceAll("(?s).*flags:\\s*(\\d+).*", "$1");
                assertThat(Integer.parseInt(flags, 8) & dataSyncFlag).isNotZero();
            });
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void rejectedSecondLockDoesNotReleaseTheFirst() throws IOException {
        Path path = directory.toRealPath().resolve("lock");
        try (FileHandle first = fileSystem.openFile(path, OpenMode.BUFFERED)) {
            assertThat(first.tryLock()).isTrue();
            try (FileHandle second = fileSystem.openFile(path, OpenMode.BUFFERED)) {
                assertThat(second.tryLock()).isFalse();
            }
            assertThat(readDescriptorInfo(path)).anyMatch(info -> info.contains("POSIX"));
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void fileSystemWithoutASizeIsNotFull() throws IOException {
        assertThat(fileSystem.getUsableBytes(Path.of("/proc"))).isEqualTo(Long.MAX_VALUE);
        assertThat(fileSystem.getUsableBytes(Path.of("."))).isLessThan(Long.MAX_VALUE);
    }

    @Test
    void missingDirectoryHasNoUsableSpace() {
        assertThatThrownBy(() -> fileSystem.getUsableBytes(directory.resolve("missing")))
                .isInstanceOf(NoSuchFileException.class);
    }

    @Test
    void onlyLackOfSpaceCountsAsFull() {
        assertThat(LocalFileSystem.translateError(new IOException("No space left on device")))
                .isInstanceOf(DiskFullException.class);
        assertThat(LocalFileSystem.translateError(new IOException("Input/output error")))
                .isNotInstanceOf(DiskFullException.class);
    }

    /** Returns the flags and locks of this process's descriptors for {@code file}. */
    private List<String> readDescriptorInfo(Path file) throws IOException {
        List<String> descriptions = new ArrayList<>();
        for (String descriptor : fileSystem.listDirectory(Path.of("/proc/self/fd"))) {
            try {
                if (Files.readSymbolicLink(Path.of("/proc/self/fd", descriptor)).equals(file)) {
                    descriptions.add(Files.readString(Path.of("/proc/self/fdinfo", descriptor)));
                }
            } catch (NoSuchFileException _) {
                // The descriptor was closed after the listing.
            }
        }
        return descriptions;
    }
}
