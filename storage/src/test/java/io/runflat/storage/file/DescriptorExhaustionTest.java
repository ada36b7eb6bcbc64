package io.runflat.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.file.FileSystem.OpenMode;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@link #main} in a JVM with a low limit on open files. */
class DescriptorExhaustionTest {
    @Test
    @Timeout(60)
    void operationsWaitForAFreeDescriptor(@TempDir Path directory) throws Exception {
        Process child = new ProcessBuilder(
                        "sh",
                        "-c",
                        "ulimit -n 256 && exec \"$@\"",
                        "sh",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        DescriptorExhaustionTest.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .start();
        try {
            String output = new String(child.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            assertThat(child.waitFor()).as(output).isZero();
        } finally {
            child.destroyForcibly();
        }
    }

    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[0]);
        LocalFileSystem fileSystem = new LocalFileSystem();
        List<Callable<?>> operations = List.of(
                () -> fileSystem.openFile(directory.resolve("direct"), OpenMode.DIRECT_WRITE),
                () -> fileSystem.openFile(directory.resolve("buffered"), OpenMode.BUFFERED),
                () -> fileSystem.listDirectory(directory),
                () -> {
                    fileSystem.syncDirectory(directory);
                    return directory;
                });
        for (Callable<?> operation : operations) {
            // Loads the classes, which needs descriptors too.
            operation.call();
            FutureTask<?> result = new FutureTask<>(operation);
            Thread thread = Thread.ofPlatform().daemon().unstarted(result);
            List<FileChannel> channels = exhaustDescriptors(directory);
            thread.start();
            thread.join(100);
            for (FileChannel channel : channels) {
                channel.close();
            }
            result.get();
        }
    }

    private static List<FileChannel> exhaustDescriptors(Path directory) {
        List<FileChannel> channels = new ArrayList<>();
        try {
            while (true) {
                channels.add(FileChannel.open(directory));
            }
        } catch (IOException e) {
            return channels;
        }
    }
}
