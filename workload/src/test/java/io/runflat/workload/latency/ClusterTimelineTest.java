package io.runflat.workload.latency;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.workload.latency.PartitionClass.Assignment;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterTimelineTest {
    private static final long SECOND = 1_000_000_000;
    private static final List<Integer> REPLICAS = List.of(1, 2, 3);
    private static final List<Assignment> HEALTHY = List.of(new Assignment(1, REPLICAS, REPLICAS));
    private static final List<Assignment> FAILED_OVER = List.of(new Assignment(2, REPLICAS, List.of(2, 3)));

    @Test
    void countsFlappingPerWindow() {
        FaultWindows windows = new FaultWindows();
        windows.setAssignments(HEALTHY);
        FaultWindow fault = windows.openWindow("throttle", List.of(1), SECOND);
        ClusterTimeline timeline = new ClusterTimeline(HEALTHY, 5);
        timeline.addSample(0, HEALTHY, 5, 10);
        timeline.addSample(2 * SECOND, FAILED_OVER, 6, 30);
        timeline.addSample(3 * SECOND, HEALTHY, 6, 20);
        timeline.addSample(4 * SECOND, FAILED_OVER, 6, 20);
        assertThat(timeline.isRestored()).isFalse();
        windows.startRecovery(fault, 5 * SECOND);
        timeline.addSample(6 * SECOND, HEALTHY, 6, 15);
        assertThat(timeline.isRestored()).isTrue();
        windows.endRecoveries(7 * SECOND, 0);

        assertThat(timeline.summarizeEffects(windows.listWindows()))
                .containsExactly(
                        new WindowEffects(LatencyRecorder.OUTSIDE_WINDOWS, 0, 0, 0, 0, 10, 0),
                        new WindowEffects("throttle", 4, 3, 2, 1, 30, 0),
                        new WindowEffects("throttle, recovery", 2, 1, 0, 0, 15, 0));
    }
}
