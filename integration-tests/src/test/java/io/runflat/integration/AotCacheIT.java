package io.runflat.integration;

import static io.runflat.integration.ExternalCommand.LAUNCHER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Uses copies of the cache that the build has created. */
@Timeout(300)
class AotCacheIT {
    @TempDir
    Path directory;

    private Path cacheFile;
    private FileTime jarTime;

    @BeforeEach
    void copyCache() throws IOException {
        assumeTrue(Objects.requireNonNullElse(System.getenv("RUNFLAT_SKIP_AOT"), "")
                .isEmpty());
        Path libraryDirectory = LAUNCHER.toRealPath().resolveSibling("../cli/target/lib");
        jarTime = Files.getLastModifiedTime(libraryDirectory.resolve("runflat.jar"));
        try (Stream<Path> files = Files.list(libraryDirectory)) {
            for (Path file :
                    files.filter(path -> path.toString().endsWith(".aot")).toList()) {
                if (Files.getLastModifiedTime(file).equals(jarTime)) {
                    cacheFile = Files.copy(file, directory.resolve(file.getFileName()));
                }
            }
        }
        assertThat(cacheFile).as("the cache in %s", libraryDirectory).isNotNull();
        Files.setLastModifiedTime(cacheFile, jarTime);
    }

    @Test
    void nodeLoadsItsClassesFromTheCache() throws IOException {
        assertThat(findClassSource()).contains("shared objects file");
    }

    @Test
    void cacheOfAnotherBuildIsIgnored() throws IOException {
        Files.setLastModifiedTime(cacheFile, FileTime.fromMillis(jarTime.toMillis() + 2_000));
        assertThat(findClassSource()).contains("runflat.jar");
    }

    @Test
    void corruptCacheIsIgnored() throws IOException {
        try (FileChannel channel = FileChannel.open(cacheFile, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.allocate(1 << 20), 1 << 20);
        }
        Files.setLastModifiedTime(cacheFile, jarTime);
        assertThat(findClassSource()).contains("runflat.jar");
    }

    /** Runs {@code server --help}, which must succeed, and returns the JVM's log line for the command's class. */
    private String findClassSource() throws IOException {
        return ExternalCommand.runCommand(
                        directory,
                        "env",
                        "CACHE_DIRECTORY=" + directory,
                        "RUNFLAT_OPTS=-Xlog:class+load",
                        LAUNCHER,
                        "server",
                        "--help")
                .lines()
                .filter(line -> line.contains("io.runflat.cli.ServerCommand source:"))
                .findFirst()
                .orElseThrow();
    }
}
