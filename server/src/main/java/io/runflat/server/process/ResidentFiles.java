package io.runflat.server.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the program's files in the page cache. The JVM reads jars, its module image and its own code on first use, on
 * whichever thread needs them, and the first use of a failure path may coincide with a stall of the disk that holds
 * them. Used by one thread, which may block.
 */
final class ResidentFiles {
    private static final Logger LOG = LoggerFactory.getLogger(ResidentFiles.class);
    private static final int READ_BYTES = 256 * 1024;

    private final MethodHandle mlock = findLockFunction();
    private final List<FileChannel> unlockedFiles = new ArrayList<>();
    private final ByteBuffer readBuffer = ByteBuffer.allocateDirect(READ_BYTES);

    /** Locks {@code files} in memory, as far as RLIMIT_MEMLOCK allows. Requires Linux. */
    void lockFiles(Collection<Path> files) {
        long totalBytes = 0;
        for (Path file : files) {
            try {
                FileChannel channel = FileChannel.open(file);
                totalBytes += channel.size();
                if (tryLockFile(channel)) {
                    channel.close();
                } else {
                    unlockedFiles.add(channel);
                }
            } catch (IOException e) {
                LOG.warn("Cannot lock {} in memory: {}", file, e.toString());
            }
        }
        if (!unlockedFiles.isEmpty()) {
            LOG.info(
                    "The memory lock limit (ulimit -l) does not cover the {} MiB of the JDK and the jars; reading them"
                            + " periodically to keep them cached",
                    Math.ceilDiv(totalBytes, 1 << 20));
        }
    }

    /** Marks the pages as recently used. A read, unlike a page fault in Java code, cannot delay a safepoint. */
    void readUnlockedFiles() {
        try {
            for (FileChannel channel : unlockedFiles) {
                for (long position = 0; position < channel.size(); position += READ_BYTES) {
                    channel.read(readBuffer.clear(), position);
                }
            }
        } catch (IOException e) {
            LOG.warn("Cannot read the program's files: {}", e.toString());
        }
    }

    /** The mapping is never accessed, so replacing the file cannot raise SIGBUS. */
    private boolean tryLockFile(FileChannel channel) throws IOException {
        MemorySegment mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.global());
        try {
            return (int) mlock.invokeExact(mapping, mapping.byteSize()) == 0;
        } catch (Throwable e) {
            throw new IOException("mlock could not be called", e);
        }
    }

    private static MethodHandle findLockFunction() {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow("mlock"), FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG));
    }
}
