package io.runflat.server.process;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.Map;

/** The I/O priority of a Linux thread. The C library has no function for it. */
final class IoPriority {
    /** The number of {@code ioprio_get} is one higher. */
    private static final Map<String, Long> SET_SYSCALLS_BY_ARCHITECTURE = Map.of("amd64", 251L, "aarch64", 30L);

    private static final long WHO_THREAD = 1;
    private static final int CLASS_SHIFT = 13;

    /** The best-effort class at the level of nice 0. */
    private static final long DEFAULT_PRIORITY = 2L << CLASS_SHIFT | 4;

    private static final MethodHandle SYSCALL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1));

    private IoPriority() {}

    /**
     * Makes the priority independent of the thread's scheduling class. Otherwise an idle-class thread's I/O waits until
     * the disk is idle, with {@code mq-deadline} for up to 10 s. Returns false if that fails.
     */
    static boolean setExplicitPriority(int threadId) {
        Long setSyscall = SET_SYSCALLS_BY_ARCHITECTURE.get(System.getProperty("os.arch"));
        if (setSyscall == null) {
            return false;
        }
        long priority = invokeSyscall(setSyscall + 1, threadId, 0);
        return priority >= 0
                && invokeSyscall(setSyscall, threadId, priority >> CLASS_SHIFT == 0 ? DEFAULT_PRIORITY : priority) == 0;
    }

    private static long invokeSyscall(long number, long threadId, long priority) {
        try {
            return (long) SYSCALL.invokeExact(number, WHO_THREAD, threadId, priority);
        } catch (Throwable e) {
            throw new IllegalStateException("System call " + number + " could not be invoked", e);
        }
    }
}
