import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/**
 * Times WAL commits (O_DIRECT and O_DSYNC over written blocks, one at a time, at most one per millisecond) as an event
 * loop would see them: through a blocking thread, or through its own io_uring. Linux on x86-64 only.
 *
 * <p>Usage: {@code java CommitBenchmark.java FILE FRAME_BYTES}
 */
final class CommitBenchmark {
    private static final long SYS_OPEN = 2;
    private static final long SYS_MMAP = 9;
    private static final long SYS_PWRITE = 18;
    private static final long SYS_IO_URING_SETUP = 425;
    private static final long SYS_IO_URING_ENTER = 426;
    private static final long O_WRONLY_CREAT_DSYNC_DIRECT = 0x1 | 0x40 | 0x1000 | 0x4000;
    private static final int BLOCK_BYTES = 4096;
    private static final long FILE_BYTES = 64 << 20;
    private static final long INTERVAL_NANOS = 1_000_000;
    private static final int COMMIT_COUNT = 3_000;
    private static final int ROUND_COUNT = 4;

    private static final MethodHandle SYSCALL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(
                            JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1));

    private interface FrameWriter {
        /** Returns the number of bytes written, once they are durable. */
        long writeFrame(long position);
    }

    static void main(String[] arguments) throws Exception {
        MemorySegment frame = Arena.global().allocate(Integer.parseInt(arguments[1]), BLOCK_BYTES).fill((byte) 1);
        long path = Arena.global().allocateFrom(arguments[0]).address();
        long file = callKernel(SYS_OPEN, path, O_WRONLY_CREAT_DSYNC_DIRECT, 0600, 0, 0, 0);
        FrameWriter direct = position -> callKernel(SYS_PWRITE, file, frame.address(), frame.byteSize(), position, 0, 0);
        for (long position = 0; position < FILE_BYTES; position += frame.byteSize()) {
            direct.writeFrame(position);
        }
        Ring ring = new Ring();
        try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
            // Round 0 is the warm-up.
            for (int round = 0; round < ROUND_COUNT; round++) {
                measureCommits(round + " thread", frame.byteSize(), position -> CompletableFuture.supplyAsync(
                                () -> direct.writeFrame(position), thread)
                        .join());
                measureCommits(round + " io_uring", frame.byteSize(), position -> ring.writeFrame(file, frame, position));
            }
        }
        Files.delete(Path.of(arguments[0]));
    }

    /** The process's CPU time includes the kernel's io_uring workers, which are its threads. */
    private static void measureCommits(String label, long frameBytes, FrameWriter writer) {
        long[] latencyNanos = new long[COMMIT_COUNT];
        Duration startCpuTime = getCpuTime();
        for (int index = 0; index < COMMIT_COUNT; index++) {
            long startNanos = System.nanoTime();
            long writtenBytes = writer.writeFrame(index % (FILE_BYTES / frameBytes) * frameBytes);
            if (writtenBytes != frameBytes) {
                throw new IllegalStateException("A write of " + frameBytes + " bytes returned " + writtenBytes);
            }
            latencyNanos[index] = System.nanoTime() - startNanos;
            LockSupport.parkNanos(INTERVAL_NANOS - latencyNanos[index]);
        }
        long cpuNanos = getCpuTime().minus(startCpuTime).toNanos();
        Arrays.sort(latencyNanos);
        System.out.printf(
                "%s: p50 %d us, p99 %d us, CPU %d us per commit%n",
                label,
                latencyNanos[COMMIT_COUNT / 2] / 1000,
                latencyNanos[COMMIT_COUNT * 99 / 100] / 1000,
                cpuNanos / COMMIT_COUNT / 1000);
    }

    private static Duration getCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    private static long callKernel(long number, long first, long second, long third, long fourth, long fifth, long sixth) {
        long result;
        try {
            result = (long) SYSCALL.invokeExact(number, first, second, third, fourth, fifth, sixth);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
        if (result == -1) {
            throw new IllegalStateException("System call " + number + " failed");
        }
        return result;
    }

    /** A ring with one submission slot. The offsets are those of the structures in linux/io_uring.h. */
    private static final class Ring {
        private static final int PARAMS_BYTES = 120;
        private static final int PARAMS_FLAGS = 8;
        private static final int PARAMS_SQ_TAIL = 44;
        private static final int PARAMS_CQ_HEAD = 80;
        private static final int PARAMS_CQ_TAIL = 84;
        private static final int PARAMS_CQES = 100;
        private static final int SETUP_SINGLE_ISSUER_DEFER_TASKRUN = 1 << 12 | 1 << 13;
        private static final long SQES_MAP_POSITION = 0x10000000;
        private static final int SQE_FILE = 4;
        private static final int SQE_POSITION = 8;
        private static final int SQE_ADDRESS = 16;
        private static final int SQE_LENGTH = 24;
        private static final int CQE_BYTES = 16;
        private static final int CQE_RESULT = 8;
        private static final int CQE_COUNT = 2;
        private static final byte OP_WRITE = 23;
        private static final long ENTER_GETEVENTS = 1;
        private static final long PROT_READ_WRITE = 3;
        private static final long MAP_SHARED = 1;
        private static final VarHandle INT_HANDLE = JAVA_INT.varHandle();

        private final MemorySegment params = Arena.global().allocate(PARAMS_BYTES, Long.BYTES);
        private final long descriptor;
        private final MemorySegment queues;
        private final MemorySegment submission;
        private int submittedCount;

        Ring() {
            params.set(JAVA_INT, PARAMS_FLAGS, SETUP_SINGLE_ISSUER_DEFER_TASKRUN);
            descriptor = callKernel(SYS_IO_URING_SETUP, 1, params.address(), 0, 0, 0, 0);
            queues = mapBlock(0);
            submission = mapBlock(SQES_MAP_POSITION);
        }

        long writeFrame(long file, MemorySegment frame, long position) {
            submission.set(JAVA_BYTE, 0, OP_WRITE);
            submission.set(JAVA_INT, SQE_FILE, (int) file);
            submission.set(JAVA_LONG, SQE_POSITION, position);
            submission.set(JAVA_LONG, SQE_ADDRESS, frame.address());
            submission.set(JAVA_INT, SQE_LENGTH, (int) frame.byteSize());
            long completionOffset = getOffset(PARAMS_CQES) + (long) (submittedCount % CQE_COUNT) * CQE_BYTES;
            INT_HANDLE.setRelease(queues, getOffset(PARAMS_SQ_TAIL), ++submittedCount);
            callKernel(SYS_IO_URING_ENTER, descriptor, 1, 1, ENTER_GETEVENTS, 0, 0);
            while ((int) INT_HANDLE.getAcquire(queues, getOffset(PARAMS_CQ_TAIL)) != submittedCount) {
                callKernel(SYS_IO_URING_ENTER, descriptor, 0, 1, ENTER_GETEVENTS, 0, 0);
            }
            int result = queues.get(JAVA_INT, completionOffset + CQE_RESULT);
            INT_HANDLE.setRelease(queues, getOffset(PARAMS_CQ_HEAD), submittedCount);
            return result;
        }

        private long getOffset(int paramsField) {
            return params.get(JAVA_INT, paramsField);
        }

        private MemorySegment mapBlock(long position) {
            return MemorySegment.ofAddress(
                            callKernel(SYS_MMAP, 0, BLOCK_BYTES, PROT_READ_WRITE, MAP_SHARED, descriptor, position))
                    .reinterpret(BLOCK_BYTES);
        }
    }
}
