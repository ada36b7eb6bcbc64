package io.runflat.bench.rig;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.runflat.local.CommandException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.function.IntUnaryOperator;

/** The two Linux calls that neither the JDK nor util-linux offers. */
final class RigSystemCalls {
    private static final long EXT4_IOC_SHUTDOWN = 0x8004587DL;
    private static final int EXT4_GOING_FLAGS_NOLOGFLUSH = 2;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final int O_RDONLY = 0;

    private static final MethodHandle OPEN =
            findFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle CLOSE = findFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle IOCTL = findFunction(
            "ioctl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle FADVISE =
            findFunction("posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    private RigSystemCalls() {}

    /** Stops the ext4 file system that holds {@code mountPoint} without writing its dirty data or journal. */
    static void shutDownFileSystem(Path mountPoint) {
        try (Arena arena = Arena.ofConfined()) {
            var flags = arena.allocateFrom(JAVA_INT, EXT4_GOING_FLAGS_NOLOGFLUSH);
            if (callOnFile(mountPoint, descriptor -> callFunction(IOCTL, descriptor, EXT4_IOC_SHUTDOWN, flags)) != 0) {
                throw new CommandException("EXT4_IOC_SHUTDOWN failed on " + mountPoint);
            }
        }
    }

    /** Drops the file's clean pages. A file that no longer exists is ignored. */
    static void evictFromPageCache(Path file) {
        callOnFile(file, descriptor -> callFunction(FADVISE, descriptor, 0L, 0L, POSIX_FADV_DONTNEED));
    }

    private static int callOnFile(Path file, IntUnaryOperator call) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = callFunction(OPEN, arena.allocateFrom(file.toString()), O_RDONLY);
            if (descriptor < 0) {
                return descriptor;
            }
            try {
                return call.applyAsInt(descriptor);
            } finally {
                callFunction(CLOSE, descriptor);
            }
        }
    }

    private static int callFunction(MethodHandle function, Object... arguments) {
        try {
            return (int) function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new CommandException("A native call failed", e);
        }
    }

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }
}
