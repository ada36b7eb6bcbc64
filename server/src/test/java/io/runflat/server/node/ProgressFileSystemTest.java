package io.runflat.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem.OpenMode;
import io.runflat.storage.file.LocalFileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProgressFileSystemTest {
    private final ProgressFileSystem fileSystem = new ProgressFileSystem(new LocalFileSystem());

    @Test
    void replayOfAFileWhoseFirstBlockWasReadIsProgressButARetryIsNot(@TempDir Path directory) throws IOException {
        Path file = Files.write(directory.resolve("0.wal"), new byte[16_384]);
        readFile(file, 4_096);
        assertThat(fileSystem.takeProgress()).isTrue();
        assertThat(fileSystem.takeProgress()).isFalse();

        readFile(file, 16_384);
        assertThat(fileSystem.takeProgress()).isTrue();

        readFile(file, 4_096);
        readFile(file, 16_384);
        assertThat(fileSystem.takeProgress()).isFalse();
    }

    private void readFile(Path file, int sizeBytes) throws IOException {
        try (FileHandle handle = fileSystem.openFile(file, OpenMode.BUFFERED_READ)) {
            handle.read(ByteBuffer.allocate(sizeBytes), 0);
        }
    }
}
