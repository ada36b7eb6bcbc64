package io.runflat.server.process;

import static io.runflat.server.process.SchedulingClass.IDLE;
import static io.runflat.server.process.SchedulingClass.NORMAL;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The process may use CPUs 1 and 33, so an interval has 40 ticks. CPU 0 is always idle. */
class JvmThreadSchedulerTest {
    private static final int COMPILER_ID = 11;
    private static final int MARKER_ID = 12;
    private static final int SHARD_ID = 13;
    private static final int TICKS_PER_INTERVAL = 20;

    @TempDir
    Path root;

    private final Map<Integer, SchedulingClass> classes = new HashMap<>();
    private JvmThreadScheduler scheduler;
    private long elapsedTicks;
    private long idleTicks;
    private long compilerTicks;
    private long foreignTicks;
    private int foreignTicksPerInterval;

    @BeforeEach
    void createScheduler() throws IOException {
        writeThread(MARKER_ID, "G1 Conc#0", 0);
        writeThread(14, "GC Thread#0", 0);
        writeCounters();
        Files.writeString(root.resolve("self/status"), "Name:\tjava\nCpus_allowed:\t02,00000002\n");
        scheduler = new JvmThreadScheduler(
                new ProcFileSystem(root), (schedulingClass, threadId) -> classes.put(threadId, schedulingClass));
    }

    @Test
    void compilerAndMarkerEnterTheIdleClassAfterOneSecondWithIdleTime() throws IOException {
        runIntervals(4, 10, 0);
        assertThat(classes).doesNotContainValue(IDLE);

        runIntervals(1, 10, 0);
        assertThat(classes).isEqualTo(Map.of(COMPILER_ID, IDLE, MARKER_ID, IDLE));
    }

    @Test
    void compilerThatUsesTheSpareTimeStaysInTheIdleClass() throws IOException {
        runIntervals(5, 10, 0);
        runIntervals(10, 0, 10);

        assertThat(classes).containsEntry(COMPILER_ID, IDLE);
    }

    @Test
    void shortSaturationsByThisProcessKeepTheIdleClass() throws IOException {
        runIntervals(5, 10, 0);

        for (int index = 0; index < 3; index++) {
            runIntervals(4, 1, 2);
            assertThat(classes).doesNotContainValue(NORMAL);
            runIntervals(1, 10, 0);
        }
    }

    @Test
    void compilerThatStarvesForOneSecondGetsTheNormalClassForFive() throws IOException {
        runIntervals(5, 10, 0);

        runIntervals(5, 1, 2);
        assertThat(classes).doesNotContainValue(IDLE);
        runIntervals(24, 0, 15);
        assertThat(classes).doesNotContainValue(IDLE);
        runIntervals(1, 0, 15);
        assertThat(classes).doesNotContainValue(NORMAL);
    }

    @Test
    void compilerKeepsTheNormalClassWhileOtherProcessesSaturateTheCpus() throws IOException {
        runIntervals(5, 10, 0);
        foreignTicksPerInterval = 15;

        runIntervals(1, 1, 2);
        assertThat(classes).doesNotContainValue(IDLE);
        for (int index = 0; index < 40; index++) {
            runIntervals(1, 1, 15);
            assertThat(classes).doesNotContainValue(IDLE);
        }
        runIntervals(25, 10, 0);
        assertThat(classes).doesNotContainValue(NORMAL);
    }

    @Test
    void idleTimeOfACpuThatTheProcessHasLostIsNotSpare() throws IOException {
        foreignTicksPerInterval = 15;
        runIntervals(5, 20, 0);
        assertThat(classes).containsEntry(COMPILER_ID, IDLE);
        Files.writeString(root.resolve("self/status"), "Name:\tjava\nCpus_allowed:\t00,00000002\n");

        for (int index = 0; index < 30; index++) {
            runIntervals(1, 20, 0);
            assertThat(classes).doesNotContainValue(IDLE);
        }
    }

    @Test
    void newCompilerThreadGetsTheCurrentClass() throws IOException {
        runIntervals(5, 10, 0);
        writeThread(20, "C1 CompilerThre", 0);

        runIntervals(1, 10, 0);

        assertThat(classes).containsEntry(20, IDLE);
    }

    @Test
    void onlyTheReadThreadsOfADirectoryEnterTheIdleClass() throws IOException {
        writeThread(20, "disk-10-read-1", 0);
        writeThread(21, "disk-10-wal", 0);
        writeThread(22, "disk-0-backgrou", 0);

        runIntervals(5, 10, 0);

        assertThat(classes).containsEntry(20, IDLE).doesNotContainKeys(21, 22);
    }

    @Test
    void threadThatEndsDuringASampleIsIgnored() throws IOException {
        Files.createDirectory(root.resolve("self/task/20"));

        runIntervals(5, 10, 0);

        assertThat(classes).isEqualTo(Map.of(COMPILER_ID, IDLE, MARKER_ID, IDLE));
    }

    @Test
    void unreadableCountersEndTheIdleClass() throws IOException {
        runIntervals(5, 10, 0);
        compilerTicks += 10;
        writeCounters();
        Files.delete(root.resolve("stat"));

        scheduler.updateClasses();

        assertThat(classes).doesNotContainValue(IDLE);
    }

    private void runIntervals(int intervalCount, int idleTicksPerInterval, int compilerTicksPerInterval)
            throws IOException {
        for (int index = 0; index < intervalCount; index++) {
            elapsedTicks += TICKS_PER_INTERVAL;
            idleTicks += idleTicksPerInterval;
            foreignTicks += foreignTicksPerInterval;
            compilerTicks += compilerTicksPerInterval;
            writeCounters();
            scheduler.updateClasses();
        }
    }

    private void writeCounters() throws IOException {
        writeThread(COMPILER_ID, "C2 CompilerThre", compilerTicks);
        writeThread(SHARD_ID, "shard) 0", elapsedTicks);
        writeStatus(root.resolve("self"), "java", 2 * elapsedTicks - idleTicks - foreignTicks);
        Files.writeString(root.resolve("stat"), """
                cpu  1 1 1 1 1 1 1 1 0 0
                cpu0 0 0 0 %1$d 0 0 0 0 0 0
                cpu1 %1$d 0 0 0 0 0 0 0 0 0
                cpu33 0 0 %2$d %3$d 0 0 0 0 0 0
                intr 5 0 0
                """.formatted(elapsedTicks, elapsedTicks - idleTicks, idleTicks));
    }

    private void writeThread(int threadId, String name, long cpuTicks) throws IOException {
        writeStatus(root.resolve("self/task/" + threadId), name, cpuTicks);
    }

    private static void writeStatus(Path directory, String name, long cpuTicks) throws IOException {
        Files.writeString(
                Files.createDirectories(directory).resolve("stat"),
                "1 (%s) S 1 1 1 0 -1 0 7 0 0 0 %d 3 0 0 20 0\n".formatted(name, cpuTicks));
    }
}
