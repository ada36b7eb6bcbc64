package io.runflat.server.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.StringTokenizer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads this process's threads and CPUs from Linux's proc file system at {@code root}. Times are in clock ticks. */
record ProcFileSystem(Path root) {
    private static final String AFFINITY_KEY = "Cpus_allowed:";

    /** The fields of a CPU that add up to the elapsed time, from {@code user} to {@code steal}. */
    private static final int CPU_FIELD_COUNT = 8;

    private static final int IDLE_FIELD_INDEX = 3;
    private static final int IO_WAIT_FIELD_INDEX = 4;

    /** Counted from the field after the thread's name. {@code stime} follows it. */
    private static final int USER_TIME_FIELD_INDEX = 11;

    record CpuTimes(long totalTicks, long idleTicks, long processTicks) {}

    /** The kernel truncates {@code name} to 15 bytes. */
    record ThreadStatus(String name, long cpuTicks) {}

    /** Returns the mask of the CPUs that this process may use. */
    BigInteger readAffinityMask() throws IOException {
        for (String line : Files.readAllLines(root.resolve("self/status"), ISO_8859_1)) {
            if (line.startsWith(AFFINITY_KEY)) {
                return new BigInteger(
                        line.substring(AFFINITY_KEY.length()).strip().replace(",", ""), 16);
            }
        }
        throw new IOException(root.resolve("self/status") + " has no " + AFFINITY_KEY);
    }

    /** Returns the sums over the CPUs in {@code affinityMask}, and this process's time. */
    CpuTimes readCpuTimes(BigInteger affinityMask) throws IOException {
        long totalTicks = 0;
        long idleTicks = 0;
        for (String line : Files.readAllLines(root.resolve("stat"), ISO_8859_1)) {
            if (!line.startsWith("cpu") || line.startsWith("cpu ")) {
                continue;
            }
            StringTokenizer fields = new StringTokenizer(line.substring("cpu".length()));
            if (affinityMask.testBit(Integer.parseInt(fields.nextToken()))) {
                for (int index = 0; index < CPU_FIELD_COUNT; index++) {
                    long ticks = Long.parseLong(fields.nextToken());
                    totalTicks += ticks;
                    idleTicks += index == IDLE_FIELD_INDEX || index == IO_WAIT_FIELD_INDEX ? ticks : 0;
                }
            }
        }
        return new CpuTimes(totalTicks, idleTicks, readStatus("self/stat").cpuTicks());
    }

    List<Integer> listThreadIds() throws IOException {
        try (Stream<Path> paths = Files.list(root.resolve("self/task"))) {
            return paths.map(path -> Integer.valueOf(path.getFileName().toString()))
                    .toList();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    /** Returns null if the thread has ended. */
    @Nullable
    ThreadStatus readThreadStatus(int threadId) {
        try {
            return readStatus("self/task/" + threadId + "/stat");
        } catch (IOException _) {
            return null;
        }
    }

    private ThreadStatus readStatus(String relativePath) throws IOException {
        String line = Files.readString(root.resolve(relativePath), ISO_8859_1);
        int nameEndIndex = line.lastIndexOf(')');
        String[] fields = line.substring(nameEndIndex + 2).split(" ", USER_TIME_FIELD_INDEX + 3);
        return new ThreadStatus(
                line.substring(line.indexOf('(') + 1, nameEndIndex),
                Long.parseLong(fields[USER_TIME_FIELD_INDEX]) + Long.parseLong(fields[USER_TIME_FIELD_INDEX + 1]));
    }
}
