package io.runflat.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
    private static final PartitionId PARTITION = new PartitionId(new TopicId(1, 1), 1);
    private static final String SEGMENT = "/data-0/segments/" + PARTITION + "_0_0123456789abcdef.log";
    private static final String IDENTITY = "/data-0/identity";

    private final SimulatedDisk disk = new SimulatedDisk("broker", 0, new SplittableRandom(1));

    @Test
    void singleErrorsAndAnUnreadableVolumeExcuseNoRead() {
        disk.recordRead(SEGMENT, true);
        disk.recordRead(SEGMENT, false);
        disk.recordRead(SEGMENT, true);
        disk.recordRead(IDENTITY, false);
        disk.recordRead(SEGMENT, true);
        disk.recordRead(SEGMENT, true);
        disk.recordRead(IDENTITY, true);

        assertThat(disk.mayHaveBadBlock()).isFalse();
    }

    @Test
    void badBlockExcusesOnlyItsPartition() {
        disk.recordRead(SEGMENT, true);
        disk.recordRead(SEGMENT, true);
        disk.recordRead(IDENTITY, false);

        assertThat(disk.mayHaveBadBlock(PARTITION)).isTrue();
        assertThat(disk.mayHaveBadBlock(new PartitionId(PARTITION.topicId(), 2)))
                .isFalse();
    }
}
