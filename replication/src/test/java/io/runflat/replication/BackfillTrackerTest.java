package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.replication.status.BackfillProgress;
import io.runflat.replication.status.BackfillTracker;
import io.runflat.testkit.SimulationScheduler;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BackfillTrackerTest {
    private static final PartitionId FIRST = new PartitionId(new TopicId(1, 1), 0);
    private static final PartitionId SECOND = new PartitionId(new TopicId(1, 1), 1);

    private final SimulationScheduler scheduler = new SimulationScheduler(1);
    private final BackfillTracker tracker = new BackfillTracker(scheduler.createProcess("broker"), 2);

    @Test
    void replicaThatStartsToBackfillDoesNotLowerTheRate() {
        tracker.recordSample(0, Map.of(FIRST, 10_000L));
        scheduler.runForMs(2_000);
        tracker.recordSample(0, Map.of(FIRST, 8_000L));
        tracker.recordSample(1, Map.of(SECOND, 52_000L));

        BackfillProgress progress = tracker.getProgress();
        assertThat(progress.getRemainingBytes()).isEqualTo(60_000);
        assertThat(progress.bytesPerSecond()).isEqualTo(1_000);
        assertThat(progress.estimateRemainingSeconds()).isEqualTo(60);
    }

    @Test
    void timeLeftIsUnknownOnceCopyingHasStopped() {
        tracker.recordSample(0, Map.of(FIRST, 10_000L));
        for (int second = 0; second < 40; second++) {
            scheduler.runForMs(1_000);
            tracker.recordSample(0, Map.of(FIRST, 9_000L));
        }
        assertThat(tracker.getProgress().estimateRemainingSeconds()).isNull();

        tracker.recordSample(0, Map.of());
        assertThat(tracker.getProgress().estimateRemainingSeconds()).isZero();
    }
}
