package io.runflat.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoopBalancerTest {
    private static final int LOOP_COUNT = 8;
    private static final long STEP_NANOS = 5_000_000;

    private final int[] threadIndexes = new int[LOOP_COUNT];
    private final double[] loads = new double[LOOP_COUNT];
    private LoopBalancer balancer = new LoopBalancer(LOOP_COUNT, LOOP_COUNT, 0);
    private long nowNanos;
    private int moveCount;
    private int socketCount;

    @Test
    void keepsALightLoadOnOneThread() {
        Arrays.fill(loads, 0.07);
        runForMs(5_000);
        assertThat(moveCount).isZero();
    }

    @Test
    void spreadsASaturatingLoadWithin100MsAndMergesAfterIt() {
        Arrays.fill(loads, 0.7);
        runForMs(100);
        assertThat(threadIndexes).containsExactly(0, 1, 2, 3, 4, 5, 6, 7);

        Arrays.fill(loads, 0.01);
        runForMs(10_000);
        assertThat(threadIndexes).containsOnly(0);
    }

    @Test
    void doesNotMergeAThreadWithManySockets() {
        socketCount = LoopBalancer.MAX_MERGED_SOCKET_COUNT + 1;
        Arrays.fill(loads, 0.7);
        runForMs(100);
        Arrays.fill(loads, 0.01);
        runForMs(10_000);
        assertThat(threadIndexes).containsExactly(0, 1, 2, 3, 4, 5, 6, 7);

        socketCount--;
        runForMs(10_000);
        assertThat(threadIndexes).containsOnly(0);
    }

    @Test
    void isolatesOneSaturatedLoopAndThenStaysStable() {
        Arrays.fill(loads, 0.01);
        loads[5] = 1;
        runForMs(5_000);
        assertThat(threadIndexes).containsExactly(0, 0, 0, 0, 0, 5, 6, 6);

        moveCount = 0;
        runForMs(5_000);
        assertThat(moveCount).isZero();
    }

    @Test
    void keepsAThreadThatIsAlwaysBusyWithShortCycles() {
        long cycleNanos = 200_000;
        for (nowNanos = cycleNanos; nowNanos < 1_000_000_000; nowNanos += cycleNanos) {
            if (balancer.recordCycle(0, cycleNanos, nowNanos)) {
                assertThat(balancer.findMove(0, 0, nowNanos)).isNull();
            }
        }
    }

    @Test
    void usesAtMostMaxThreadCount() {
        balancer = new LoopBalancer(LOOP_COUNT, 2, 0);
        Arrays.fill(loads, 1);
        runForMs(1_000);
        assertThat(threadIndexes).containsExactly(0, 0, 0, 0, 4, 4, 4, 4);
    }

    @Test
    void movesOnlyTheReportingThreadsLoopsUnderRandomLoads() {
        Random random = new Random(1);
        for (int round = 0; round < 300; round++) {
            double scale = random.nextDouble();
            Arrays.setAll(loads, _ -> scale * scale * random.nextDouble());
            runForMs(random.nextInt(2_000));
            assertThat(threadIndexes).isSorted();
        }
        assertThat(moveCount).isGreaterThan(100);
    }

    private void runForMs(long durationMs) {
        for (long endNanos = nowNanos + durationMs * 1_000_000; nowNanos < endNanos; ) {
            nowNanos += STEP_NANOS;
            Arrays.stream(threadIndexes.clone()).distinct().forEach(this::runCycle);
        }
    }

    private void runCycle(int threadIndex) {
        double load = IntStream.range(0, LOOP_COUNT)
                .filter(index -> threadIndexes[index] == threadIndex)
                .mapToDouble(index -> loads[index])
                .sum();
        LoopBalancer.Move move = balancer.recordCycle(threadIndex, (long) (Math.min(1, load) * STEP_NANOS), nowNanos)
                ? balancer.findMove(threadIndex, socketCount, nowNanos)
                : null;
        if (move != null) {
            moveCount++;
            assertThat(Arrays.copyOfRange(threadIndexes, move.startIndex(), move.endIndex()))
                    .containsOnly(threadIndex);
            Arrays.fill(threadIndexes, move.startIndex(), move.endIndex(), move.threadIndex());
        }
    }
}
