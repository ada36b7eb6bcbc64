package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommitIntervalTest {
    private final SimulatedStorage storage = new SimulatedStorage(1);

    @Test
    void busyDirectoryCommitsAboutOncePerMillisecond() {
        storage.config = storage.config.withMemoryBudget(8 << 20);
        storage.startDirectory();
        storage.walLoop.setLatencyNanos(1_000, 20_000);
        List<PartitionLog> logs =
                IntStream.range(0, 20).mapToObj(storage::createLog).toList();
        storage.scheduler.runForMs(100);
        Set<Long> durableOffsets = new HashSet<>();

        for (int elapsedMs = 0; elapsedMs < 40; elapsedMs++) {
            logs.forEach(log -> storage.appendBatch(log, 100));
            storage.scheduler.runForMs(1);
            durableOffsets.add(logs.getFirst().getDurableOffset());
        }

        assertThat(durableOffsets).hasSizeGreaterThan(30);
    }
}
