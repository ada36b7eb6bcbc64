package io.runflat.storage.file;

import static io.runflat.common.file.FileSystem.BLOCK_SIZE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.common.file.DiskFullException;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem.OpenMode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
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

    @Test
    void readOnlyOpenCreatesNoFile() {
        assertThatThrownBy(() -> fileSystem.openFile(directory.resolve("missing"), OpenMode.DIRECT_READ))
                .isInstanceOf(NoSuchFileException.class);
    }

    @Test
    void onlyLackOfSpaceCountsAsFull() {
        assertThat(LocalFileSystem.translateError(new IOException("No space left on device")))
                .isInstanceOf(DiskFullException.class);
        assertThat(LocalFileSystem.translateError(new IOException("Input/output error")))
                .isNotInstanceOf(DiskFullException.class);
    }
}
