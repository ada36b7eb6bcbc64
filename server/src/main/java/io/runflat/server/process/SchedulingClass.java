package io.runflat.server.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.CompletableFuture;

/** Linux's {@code SCHED_OTHER} and {@code SCHED_IDLE}. */
enum SchedulingClass {
    NORMAL(0),
    IDLE(5);

    private static final int CURRENT_THREAD_ID = 0;

    /** A {@code struct sched_param} with priority 0. The C library's structure is at most this large. */
    private static final MemorySegment PARAMETERS = Arena.global().allocate(64, Long.BYTES);

    private static final MethodHandle SET_SCHEDULER = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("sched_setscheduler"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));

    private final int policy;

    SchedulingClass(int policy) {
        this.policy = policy;
    }

    /** Leaving the idle class needs {@code CAP_SYS_NICE} or an {@code RLIMIT_NICE} of 20. Tries it on a new thread. */
    static boolean canLeaveIdleClass() {
        return CompletableFuture.supplyAsync(
                        () -> IDLE.applyToThread(CURRENT_THREAD_ID) && NORMAL.applyToThread(CURRENT_THREAD_ID),
                        Thread.ofPlatform().daemon().name("idle-class-probe")::start)
                .join();
    }

    /** Returns false if the kernel refuses, or the thread has ended. */
    boolean applyToThread(int threadId) {
        if (this == IDLE && !IoPriority.setExplicitPriority(threadId)) {
            return false;
        }
        try {
            return (int) SET_SCHEDULER.invokeExact(threadId, policy, PARAMETERS) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("sched_setscheduler could not be called", e);
        }
    }
}
