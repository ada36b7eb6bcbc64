package io.runflat.server.process;

import io.runflat.common.EventLoop;
import io.runflat.server.process.ProcFileSystem.CpuTimes;
import io.runflat.server.process.ProcFileSystem.ThreadStatus;
import io.runflat.transport.netty.ThreadEventLoop;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the JVM's compiler and marking threads, and the directories' read threads, in the idle scheduling class while
 * {@link IdleClassPolicy} allows it.
 *
 * <p>A stop, a return or a fault runs rare code on every broker at once, and its compilation takes a core of each. The
 * kernel then queues the event loops on the remaining cores, whatever the nice value, whereas it treats a core that
 * runs an idle-class thread as free. A replay's reads would do the same. See journal/decisions/leader-move-latency.md
 * and replay-throughput.md. Used by one thread.
 */
public final class JvmThreadScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(JvmThreadScheduler.class);
    private static final Pattern MANAGED_THREAD_NAME = Pattern.compile("C[12] CompilerThre|G1 Conc#|disk-\\d+-read-");
    private static final long SAMPLE_INTERVAL_MS = 200;

    private final ProcFileSystem proc;
    private final ObjIntConsumer<SchedulingClass> classSetter;
    private final IdleClassPolicy policy = new IdleClassPolicy();
    private BigInteger affinityMask;
    private Map<Integer, ThreadStatus> threads = Map.of();
    private CpuTimes cpuTimes;
    private SchedulingClass currentClass = SchedulingClass.NORMAL;

    /** {@code classSetter} gets a class and a thread ID. */
    JvmThreadScheduler(ProcFileSystem proc, ObjIntConsumer<SchedulingClass> classSetter) throws IOException {
        this.proc = proc;
        this.classSetter = classSetter;
        this.affinityMask = proc.readAffinityMask();
        this.cpuTimes = proc.readCpuTimes(affinityMask);
    }

    /** Call once per process. Has no effect except on Linux. */
    public static void startScheduling() {
        ProcFileSystem proc = new ProcFileSystem(Path.of("/proc"));
        if (!Files.exists(proc.root().resolve("self/task"))) {
            return;
        }
        EventLoop loop = ThreadEventLoop.start("jvm-scheduler");
        loop.execute(() -> {
            if (!SchedulingClass.canLeaveIdleClass()) {
                LOG.info("The nice limit (ulimit -e) is below 20, so the JIT compiler competes with the event loops");
                return;
            }
            try {
                JvmThreadScheduler scheduler = new JvmThreadScheduler(proc, SchedulingClass::applyToThread);
                loop.schedulePeriodic(SAMPLE_INTERVAL_MS, scheduler::updateClasses);
            } catch (IOException e) {
                LOG.warn("Cannot read the CPU times, so the JIT compiler keeps its priority: {}", e.toString());
            }
        });
    }

    /** Ends an interval. One that cannot be measured, as at the limit of open files, ends the idle class. */
    void updateClasses() {
        Map<Integer, ThreadStatus> previousThreads = threads;
        CpuTimes previousTimes = cpuTimes;
        try {
            threads = readThreads(proc.listThreadIds());
            BigInteger currentMask = proc.readAffinityMask();
            cpuTimes = proc.readCpuTimes(currentMask);
            if (!currentMask.equals(affinityMask)) {
                // The times of different CPUs cannot be compared, so this interval is empty.
                affinityMask = currentMask;
                previousTimes = cpuTimes;
            }
        } catch (IOException e) {
            LOG.debug("Cannot read the CPU times", e);
        }
        long threadTicks = 0;
        for (Map.Entry<Integer, ThreadStatus> entry : threads.entrySet()) {
            ThreadStatus previous = previousThreads.getOrDefault(entry.getKey(), entry.getValue());
            threadTicks += entry.getValue().cpuTicks() - previous.cpuTicks();
        }
        SchedulingClass previousClass = currentClass;
        currentClass = policy.recordInterval(new IdleClassPolicy.Interval(
                cpuTimes.totalTicks() - previousTimes.totalTicks(),
                cpuTimes.idleTicks() - previousTimes.idleTicks(),
                cpuTimes.processTicks() - previousTimes.processTicks(),
                threadTicks));
        // A new thread has inherited its creator's class, which may have changed since.
        threads.forEach((threadId, status) -> {
            if (isManaged(status) && (currentClass != previousClass || !previousThreads.containsKey(threadId))) {
                classSetter.accept(currentClass, threadId);
            }
        });
    }

    /** Reads each other thread only once, so its CPU time stays constant. */
    private Map<Integer, ThreadStatus> readThreads(List<Integer> threadIds) {
        Map<Integer, ThreadStatus> result = new HashMap<>();
        for (int threadId : threadIds) {
            ThreadStatus known = threads.get(threadId);
            ThreadStatus status = known == null || isManaged(known) ? proc.readThreadStatus(threadId) : null;
            if (status != null || known != null) {
                result.put(threadId, status != null ? status : known);
            }
        }
        return result;
    }

    private static boolean isManaged(ThreadStatus status) {
        return MANAGED_THREAD_NAME.matcher(status.name()).lookingAt();
    }
}
