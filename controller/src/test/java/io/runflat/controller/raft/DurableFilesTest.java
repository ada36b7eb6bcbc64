package io.runflat.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.common.MalformedDataException;
import io.runflat.storage.file.LocalFileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
    @Test
    void distinguishesANewerFormatFromADamagedVersionField(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("identity");
        new DurableFiles(new LocalFileSystem()).writeChecksummedFile(file, new byte[] {7});
        assertThat(DurableFiles.readChecksummedFile(file)).containsExactly(7);

        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file)).putInt(Integer.BYTES, 2);
        Files.write(file, content.array());
        assertThatThrownBy(() -> DurableFiles.readChecksummedFile(file)).isInstanceOf(MalformedDataException.class);

        Files.write(
                file,
                content.putInt(0, DurableFiles.computeChecksum(content.position(Integer.BYTES)))
                        .array());
        assertThatThrownBy(() -> DurableFiles.readChecksummedFile(file))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("format version 2");
    }
}
