package io.runflat.storage.file;

import io.runflat.common.file.DiskFullException;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operating system's files. Where direct I/O is unavailable it uses the page cache, with the same durability. */
public final class LocalFileSystem implements FileSystem {
    private static final OpenOption DIRECT = loadDirectOption();
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalFileSystem.class);
    private static final String DEVICE_ATTRIBUTE = "unix:dev";
    private static final long RETRY_DELAY_MS = 5;
    private static final int ATTEMPTS_PER_WARNING = 400;

    /** Direct, because JDK 25 leaks its temporary buffers in direct I/O with a heap buffer. */
    private static final ByteBuffer EMPTY_BUFFER =
            Blocks.allocateBuffer(BLOCK_SIZE).slice(0, 0);

    private final AtomicBoolean fallbackReported = new AtomicBoolean();

    private interface Opener<T> {
        T open() throws IOException;
    }

    /** The option is exported by {@code jdk.unsupported}, but naming it causes a warning that cannot be suppressed. */
    private static OpenOption loadDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Direct I/O requires the jdk.unsupported module", e);
        }
    }

    @Override
    public FileHandle openFile(Path file, OpenMode mode) throws IOException {
        Set<OpenOption> options = new HashSet<>(List.of(StandardOpenOption.READ));
        if (!mode.isReadOnly()) {
            options.add(StandardOpenOption.WRITE);
            options.add(StandardOpenOption.CREATE);
        }
        if (mode == OpenMode.DIRECT_SYNC_WRITE) {
            options.add(StandardOpenOption.DSYNC);
        }
        try {
            return openWithRetries(() -> {
                if (!mode.isDirect()) {
                    return new LocalFileHandle(FileChannel.open(file, options), false);
                }
                FileChannel direct = tryOpenDirect(file, options);
                return new LocalFileHandle(
                        direct != null ? direct : openFallback(file, new HashSet<>(options)), direct != null);
            });
        } catch (IOException e) {
            throw translateError(e);
        }
    }

    /**
     * Waits while the process or the system is out of file descriptors (EMFILE, ENFILE). That says nothing about the
     * disk, so callers see a stall and no error.
     */
    private static <T> T openWithRetries(Opener<T> opener) throws IOException {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return opener.open();
            } catch (IOException e) {
                if (!isOutOfDescriptors(e)) {
                    throw e;
                }
                if (attemptCount % ATTEMPTS_PER_WARNING == 0) {
                    LOGGER.warn("Waiting for a file descriptor; raise the limit on open files: {}", e.getMessage());
                }
            }
            try {
                Thread.sleep(RETRY_DELAY_MS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("Interrupted while waiting for a file descriptor");
            }
        }
    }

    /** The JDK exposes EMFILE and ENFILE only through the C library's message. */
    private static boolean isOutOfDescriptors(IOException error) {
        return error instanceof FileSystemException failure
                && String.valueOf(failure.getReason()).startsWith("Too many open files");
    }

    /**
     * Callers close a file after a write and sync it later through another handle. Linux can forget a writeback error
     * in between, so each write is synced, and reports its own error as a direct one does.
     */
    private FileChannel openFallback(Path file, Set<OpenOption> options) throws IOException {
        options.add(StandardOpenOption.DSYNC);
        FileChannel channel = FileChannel.open(file, options);
        if (fallbackReported.compareAndSet(false, true)) {
            LOGGER.warn(
                    "Cannot open {} with O_DIRECT and an alignment of {} bytes. Using the page cache and syncing each write",
                    file,
                    BLOCK_SIZE);
        }
        return channel;
    }

    /**
     * Returns null on any failure but a lack of descriptors. Another error that is unrelated to O_DIRECT recurs in the
     * caller's buffered open.
     */
    private static @Nullable FileChannel tryOpenDirect(Path file, Set<OpenOption> options) throws IOException {
        Set<OpenOption> directOptions = new HashSet<>(options);
        directOptions.add(DIRECT);
        FileChannel channel = null;
        try {
            channel = FileChannel.open(file, directOptions);
            // The JDK rejects this position if the file system's block size exceeds BLOCK_SIZE.
            channel.read(EMPTY_BUFFER.duplicate(), BLOCK_SIZE);
            return channel;
        } catch (IOException | UnsupportedOperationException e) {
            if (channel != null) {
                channel.close();
            }
            if (e instanceof IOException failure && isOutOfDescriptors(failure)) {
                throw failure;
            }
            return null;
        }
    }

    @Override
    public void createDirectories(Path directory) throws IOException {
        try {
            Files.createDirectories(directory);
        } catch (IOException e) {
            throw translateError(e);
        }
    }

    @Override
    public List<String> listDirectory(Path directory) throws IOException {
        return openWithRetries(() -> {
            try (Stream<Path> entries = Files.list(directory)) {
                return entries.map(entry -> entry.getFileName().toString())
                        .sorted()
                        .toList();
            } catch (UncheckedIOException e) {
                // An error after the directory was opened.
                throw e.getCause();
            }
        });
    }

    @Override
    public boolean exists(Path path) {
        // A path that cannot be examined counts as present, so that opening it reports the error.
        return !Files.notExists(path);
    }

    @Override
    public void renameFile(Path source, Path target) throws IOException {
        try {
            Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw translateError(e);
        }
    }

    @Override
    public void deleteIfExists(Path path) throws IOException {
        Files.deleteIfExists(path);
    }

    @Override
    public void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = openWithRetries(() -> FileChannel.open(directory, StandardOpenOption.READ))) {
            channel.force(true);
        }
    }

    /** Stops at the mount point. The file system above it may be one that rejects a sync, such as SquashFS. */
    @Override
    public void syncAncestors(Path directory) throws IOException {
        Object device = Files.getAttribute(directory, DEVICE_ATTRIBUTE);
        try {
            for (Path parent = directory.toAbsolutePath().getParent();
                    parent != null
                            && Files.getAttribute(parent, DEVICE_ATTRIBUTE).equals(device);
                    parent = parent.getParent()) {
                syncDirectory(parent);
            }
        } catch (AccessDeniedException e) {
            LOGGER.debug("Not syncing {}, which this process cannot have created", e.getFile());
        }
    }

    /** Only ext4 and XFS are known to make {@code syncfs} as durable as {@code fsync}; FUSE, for one, ignores it. */
    @Override
    public boolean trySyncVolume(Path directory) throws IOException {
        return List.of("ext4", "xfs").contains(findVolumeType(directory)) && LinuxCalls.trySyncVolume(directory);
    }

    /** The JDK reads the mount table, which can fail without any fault of the disk. */
    private static String findVolumeType(Path directory) {
        try {
            return Files.getFileStore(directory).type();
        } catch (IOException e) {
            return "unknown";
        }
    }

    @Override
    public long getUsableBytes(Path directory) throws IOException {
        // One statvfs call; Files.getFileStore would also parse the mount table.
        long usableBytes = directory.toFile().getUsableSpace();
        // A file system without a size, such as ramfs, reports 0 for both. Only ENOSPC tells that it is full.
        return usableBytes == 0 && getTotalBytes(directory) == 0 ? Long.MAX_VALUE : usableBytes;
    }

    @Override
    public long getTotalBytes(Path directory) throws IOException {
        long totalBytes = directory.toFile().getTotalSpace();
        if (totalBytes == 0) {
            // File also returns 0 if statvfs fails. This call throws the error.
            Files.readAttributes(directory, BasicFileAttributes.class);
        }
        return totalBytes;
    }

    static IOException translateError(IOException error) {
        return DiskFullException.isCauseOf(error) ? new DiskFullException(String.valueOf(error.getMessage())) : error;
    }
}
