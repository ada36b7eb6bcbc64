package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class QuarantineTest {
    private final TestCluster cluster = new TestCluster();
    private final TestBroker third = cluster.getBroker(3);

    @BeforeEach
    void restartWithoutCheckpoint() throws IOException {
        cluster.commitValues(LongStream.range(0, 100).toArray());
        third.crash();
        third.fileSystem.deleteIfExists(Path.of("/data/checkpoint"));
        third.start();
        cluster.commitIsr(1, 2);
        cluster.waitForCatchUp(3);
        cluster.scheduler.runForMs(1_000);
    }

    @Test
    void filesStayUntilTheReplicaIsReadmitted() {
        assertThat(listQuarantinedFiles()).isNotEmpty();

        cluster.commitIsr(1, 2, 3);
        cluster.scheduler.runForMs(1_000);

        assertThat(listQuarantinedFiles()).isEmpty();
    }

    @Test
    void filesStayAfterAForcedElection() {
        List<Path> files = listQuarantinedFiles();

        cluster.forcedElectionEpoch = cluster.leaderEpoch + 1;
        cluster.electLeader(2, List.of(1, 2, 3));
        cluster.scheduler.runForMs(1_000);

        assertThat(listQuarantinedFiles()).isNotEmpty().isEqualTo(files);
    }

    @Test
    void filesOfAForcedElectionStayAfterThePartitionLeavesTheBroker() {
        List<Path> files = listQuarantinedFiles();
        cluster.forcedElectionEpoch = cluster.leaderEpoch + 1;
        cluster.electLeader(2, List.of(1, 2, 3));
        cluster.waitForCatchUp(3);

        cluster.replicas = List.of(1, 2);
        cluster.commitIsr(1, 2);
        cluster.scheduler.runForMs(1_000);

        assertThat(listQuarantinedFiles()).isNotEmpty().isEqualTo(files);
    }

    @Test
    void filesStayUntilTheReplicaIsComplete() {
        cluster.incompleteReplicas = List.of(3);
        cluster.commitIsr(1, 2, 3);
        cluster.scheduler.runForMs(1_000);

        assertThat(listQuarantinedFiles()).isNotEmpty();
    }

    @Test
    void fileCountExcludesFilesThatAnOperatorDeleted() throws IOException {
        cluster.scheduler.runUntilComplete(
                third.directory.writeQuarantinedFile("discarded.log", 0, ByteBuffer.allocate(1)));
        List<Path> files = listQuarantinedFiles();
        assertThat(third.directory.getQuarantinedFileCount()).isEqualTo(files.size());

        for (Path file : files.subList(1, files.size())) {
            third.fileSystem.deleteIfExists(file);
        }
        cluster.scheduler.runForMs(1_000);
        assertThat(third.directory.getQuarantinedFileCount()).isOne();

        third.fileSystem.deleteIfExists(files.getFirst());
        cluster.scheduler.runForMs(1_000);
        assertThat(third.directory.getQuarantinedFileCount()).isZero();
    }

    private List<Path> listQuarantinedFiles() {
        return third.fileSystem.listFiles().stream()
                .filter(file -> file.startsWith("/data/quarantine"))
                .toList();
    }
}
