package io.runflat.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.EventLoop;
import io.runflat.kafka.schedule.Workers;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkersTest {
    @Test
    void heapLimitsTheThreadsThatCanHoldALargeSnappyBlock() {
        SimulatedProcess process = new SimulationScheduler(1).createProcess("broker");
        List<EventLoop> shardLoops = Collections.nCopies(32, process.createLoop("shard"));
        List<String> threadNames = new ArrayList<>();

        var _ = new Workers(
                shardLoops,
                name -> {
                    threadNames.add(name);
                    return process.createLoop(name);
                },
                /* maxBulkThreadCount= */ 1);

        assertThat(threadNames)
                .filteredOn(name -> name.startsWith("lookup") || name.startsWith("bulk"))
                .containsExactly("bulk-decompression-0", "lookup-0");
    }
}
