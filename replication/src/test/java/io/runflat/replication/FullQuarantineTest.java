package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The third broker has lost its checkpoint, and its quarantine takes the space that the backfill needs. */
class FullQuarantineTest {
    private final TestCluster cluster = new TestCluster();
    private final TestBroker second = cluster.getBroker(2);
    private final TestBroker third = cluster.getBroker(3);

    @BeforeEach
    void restartWithoutCheckpoint() throws IOException {
        for (TestBroker broker : List.of(cluster.getBroker(1), second, third)) {
            broker.maxCatchUpBytes = 1_000;
            broker.crash();
            broker.start();
        }
        cluster.electLeader(1, List.of(1, 2, 3));
        LongStream.range(0, 1_000).forEach(cluster::commitValues);
        cluster.scheduler.runForMs(10_000);
        third.crash();
        cluster.unadmittedReplicas = List.of(3);
        cluster.commitIsr(1, 2);
        third.fileSystem.deleteIfExists(Path.of("/data/checkpoint"));
        cluster.isolate(3);
        third.start();
        cluster.publishImage();
        cluster.scheduler.runForMs(1_000);
        third.setFreeSpace(190);
        cluster.scheduler.runForMs(1_000);
        assertThat(listQuarantinedSegments()).isNotEmpty();
    }

    @Test
    void quarantineGivesWayToTheBackfillOnceTwoPeersAreVerified() {
        readmitThird();

        assertThat(third.directory.getQuarantinedFileCount()).isZero();
        assertThat(third.getLog().getRanges().isComplete()).isTrue();
    }

    /** A full directory's replica is not admitted. */
    @Test
    void quarantineOfAFullDirectoryGivesWayWithoutAnAdmission() {
        third.setFreeSpace(50);
        cluster.scheduler.runForMs(1_000);
        assertThat(third.directory.getHealth()).isEqualTo(DirectoryHealth.FULL);
        connectThird();

        cluster.scheduler.runForMs(30_000);

        assertThat(third.directory.getQuarantinedFileCount()).isZero();
    }

    /** The metadata does not show the damage. */
    @Test
    void quarantineStaysIfThePeersHaveLatentCorruption() throws IOException {
        for (TestBroker broker : List.of(cluster.getBroker(1), second)) {
            for (Path file : broker.fileSystem.listFiles()) {
                if (file.toString().endsWith(".log")) {
                    broker.fileSystem.corruptByte(file, 100);
                }
            }
        }

        readmitThird();

        assertThat(listQuarantinedSegments()).isNotEmpty();
    }

    /** An incomplete leader delays the release, and meanwhile another replica replaces a verified one. */
    @Test
    void quarantineStaysIfTheSuccessorOfAVerifiedPeerHasLatentCorruption() throws IOException {
        TestBroker fourth = cluster.getBroker(4);
        cluster.replicas = List.of(1, 2, 3, 4);
        cluster.publishImage();
        cluster.waitUntil(() -> fourth.getLog().getEndOffset() >= 1_000
                && fourth.getLog().getRanges().isComplete());
        cluster.incompleteReplicas = List.of(1);
        cluster.commitIsr(1, 2, 4);
        cluster.network.unblockAllLinks();
        cluster.scheduler.runForMs(30_000);
        assertThat(listQuarantinedSegments()).isNotEmpty();
        for (TestBroker broker : List.of(cluster.getBroker(1), fourth)) {
            for (Path file : broker.fileSystem.listFiles()) {
                if (file.toString().endsWith(".log")) {
                    broker.fileSystem.corruptByte(file, 100);
                }
            }
        }

        second.crash();
        cluster.incompleteReplicas = List.of();
        cluster.commitIsr(1, 4);
        cluster.scheduler.runForMs(30_000);

        assertThat(listQuarantinedSegments()).isNotEmpty();
    }

    /** The quarantine is released only for two verified peers. */
    @Test
    @ExpectedToFail(value = "quarantine-blocks-backfill-with-two-replicas", withExceptions = AssertionError.class)
    void partitionWithTwoReplicasIsBackfilled() {
        cluster.replicas = List.of(1, 3);
        cluster.minInsyncReplicas = 1;
        cluster.recoveryMinInsyncReplicas = 1;
        cluster.commitIsr(1);
        cluster.network.unblockAllLinks();
        cluster.waitUntil(() -> third.getLog().getEndOffset() >= 1_000);
        cluster.unadmittedReplicas = List.of();
        cluster.incompleteReplicas = List.of(3);
        cluster.commitIsr(1, 3);

        cluster.scheduler.runForMs(60_000);

        assertThat(third.getLog().getRanges().listAbsentRanges()).isEmpty();
    }

    private void connectThird() {
        cluster.network.unblockAllLinks();
        cluster.commitIsr(1, 2);
        cluster.waitUntil(() -> third.getLog().getEndOffset() >= 1_000);
        assertThat(third.getLog().getRanges().isComplete()).isFalse();
    }

    private void readmitThird() {
        connectThird();
        cluster.unadmittedReplicas = List.of();
        cluster.incompleteReplicas = List.of(3);
        cluster.commitIsr(1, 2, 3);
        cluster.scheduler.runForMs(30_000);
    }

    private List<Path> listQuarantinedSegments() {
        return third.fileSystem.listFiles().stream()
                .filter(file ->
                        file.startsWith("/data/quarantine") && file.toString().endsWith(".log"))
                .toList();
    }
}
