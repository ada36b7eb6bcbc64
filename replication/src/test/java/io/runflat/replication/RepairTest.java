package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterPartitionsRequest.Proposal;
import io.runflat.metadata.Substitute;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.ReadStatus;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each replica has one segment with most of its 1,500 records, which are no longer in memory. */
class RepairTest {
    private static final int RECORD_COUNT = 1_500;
    /** The first producer's last batch is in the range that {@link #loseRange} loses. */
    private static final int FIRST_PRODUCER_RECORD_COUNT = 32;

    private static final List<Long> VALUES =
            LongStream.range(0, RECORD_COUNT).boxed().toList();

    private final TestCluster cluster = new TestCluster();
    private final TestBroker first = cluster.getBroker(1);
    private final TestBroker second = cluster.getBroker(2);
    private final TestBroker third = cluster.getBroker(3);

    @BeforeEach
    void commitRecords() {
        for (long offset : VALUES) {
            assertThat(sendRecord(first, offset).error).isEqualTo(PartitionError.NONE);
        }
    }

    @Test
    void scrubRepairsAFollowerThatNobodyReads() throws IOException {
        corruptSegment(third, 10_000);
        cluster.waitUntil(() -> findCorruptRange(third) != null);
        cluster.waitUntil(() -> findCorruptRange(third) == null);
        first.crash();
        second.crash();

        assertThat(third.readCommitted()).isEqualTo(VALUES);
    }

    /** The segment has over 100 index intervals. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairsAMissingSegmentWithoutPauses(boolean isIndexMissing) throws IOException {
        first.fileSystem.deleteIfExists(findFile(first, ".log"));
        if (isIndexMissing) {
            first.fileSystem.deleteIfExists(findFile(first, ".index"));
        }
        cluster.waitUntil(() -> readOffset(first, 0) == ReadStatus.FAILED);
        cluster.scheduler.runUntil(() -> findCorruptRange(first) == null, 1_000);
        second.crash();
        third.crash();

        assertThat(first.readCommitted()).isEqualTo(VALUES);
    }

    @Test
    void fullDirectoryIsRepairedWithinItsReserve() throws IOException {
        first.reduceFreeSpaceToReserve();
        cluster.waitUntil(() -> first.directory.getHealth() == DirectoryHealth.FULL);
        corruptSegment(first, 100);
        cluster.waitUntil(() -> readOffset(first, 0) == ReadStatus.FAILED);

        cluster.waitUntil(() -> findCorruptRange(first) == null);

        assertThat(first.directory.getHealth()).isEqualTo(DirectoryHealth.FULL);
        assertThat(first.readCommitted()).isEqualTo(VALUES);
    }

    @Test
    void asksAnIsrMemberFirst() throws IOException {
        cluster.commitIsr(1, 3);
        second.setShardStalled(true);
        corruptSegment(first, 10_000);
        cluster.waitUntil(() -> findCorruptRange(first) != null);

        cluster.scheduler.runUntil(() -> findCorruptRange(first) == null, 200);
    }

    @Test
    void waitsForAResponseThatArrivesSlowly() throws IOException {
        cluster.network.setConnectionRate(second.endpoint, 250);
        cluster.network.setConnectionRate(third.endpoint, 250);
        corruptSegment(first, 10_000);
        cluster.waitUntil(() -> findCorruptRange(first) != null);
        cluster.scheduler.runForMs(3_000);
        assertThat(findCorruptRange(first)).isNotNull();

        cluster.waitUntil(() -> findCorruptRange(first) == null);
    }

    @Test
    void asksTheNextPeerAtOnce() throws IOException {
        second.crash();
        corruptSegment(first, 10_000);
        cluster.waitUntil(() -> findCorruptRange(first) != null);

        cluster.scheduler.runUntil(() -> findCorruptRange(first) == null, 90);
    }

    @Test
    void declaresNoLossWhileAReplicaIsDown() throws IOException {
        third.crash();
        cluster.commitIsr(1, 2);
        corruptSegment(first, 10_000);
        wipeReplica(second);
        cluster.scheduler.runForMs(20_000);
        long offset = findCorruptRange(first).startOffset();
        assertThat(readOffset(first, offset)).isEqualTo(ReadStatus.FAILED);
        assertThat(second.getLog().getRanges().getContiguousDurableOffset()).isEqualTo(offset);
        assertThat(second.getPartition().findLostRange(0)).isNull();

        third.start();
        cluster.publishImage();
        cluster.waitForCatchUp(2);

        assertThat(second.readCommitted()).isEqualTo(VALUES);
    }

    @Test
    void followersCatchUpPastALostRangeAndRejectToServeIt() throws IOException {
        OffsetRange lost = loseRange();
        cluster.commitIsr(1, 2, 3);
        cluster.commitValues(RECORD_COUNT);
        first.crash();
        cluster.electLeader(2, List.of(2, 3));
        cluster.waitUntil(() -> second.getPartition().isEpochMarkerCommitted());
        wipeReplica(cluster.getBroker(3));
        cluster.waitForCatchUp(3);

        for (TestBroker broker : List.of(second, third)) {
            assertThat(broker.directory.getDamagedPartitions()).containsExactly(TestCluster.PARTITION_ID);
            assertThat(broker.readRange(0, lost.startOffset())).isEqualTo(VALUES.subList(0, (int) lost.startOffset()));
            assertThat(readOffset(broker, lost.startOffset())).isEqualTo(ReadStatus.LOST);
            assertThat(readOffset(broker, lost.endOffset() - 1)).isEqualTo(ReadStatus.LOST);
            assertThat(broker.readRange(lost.endOffset(), RECORD_COUNT))
                    .isEqualTo(VALUES.subList((int) lost.endOffset(), RECORD_COUNT));
        }
    }

    @Test
    void followersThatReceivedALostRangeCopyARestoredSegment() throws IOException {
        Path segmentPath = findFile(first, ".log");
        long position = findIndexedPosition(first, FIRST_PRODUCER_RECORD_COUNT - 1);
        ByteBuffer backup = ByteBuffer.allocate(1);
        try (FileHandle file = first.fileSystem.openFile(segmentPath, FileSystem.OpenMode.BUFFERED)) {
            file.read(backup, position);
            loseRange();
            cluster.commitIsr(1, 2, 3);
            cluster.scheduler.runForMs(20_000);

            file.write(backup.flip(), position);
        }
        cluster.scheduler.runForMs(10_000);

        for (TestBroker broker : List.of(first, second, third)) {
            assertThat(broker.directory.getDamagedPartitions())
                    .as("damaged partitions of broker %s", broker.id)
                    .isEmpty();
            assertThat(broker.readCommitted()).isEqualTo(VALUES);
        }
    }

    @Test
    @ExpectedToFail(value = "lost-range-blocks-drain-of-substitute", withExceptions = AssertionError.class)
    void releasesASubstituteThatNeverHeldALostRange() throws IOException {
        loseRange();
        for (TestBroker broker : List.of(first, second, third)) {
            broker.reportedDamage = List.of(TestCluster.PARTITION_ID);
        }
        cluster.replicas = List.of(1, 2, 3, 4);
        cluster.substitutes = List.of(new Substitute(4, 3, Substitute.Role.RETIRING));
        cluster.commitIsr(1, 2, 3);
        cluster.scheduler.runForMs(1_000);
        // Settles a proposal about the followers' completeness, which blocks other proposals.
        cluster.publishImage();
        cluster.scheduler.runForMs(20_000);

        assertThat(cluster.proposals).map(Proposal::action).contains(Action.RELEASE_REPLICAS);
    }

    @Test
    void deletingRecordsUpToTheEndOfALostRangeEndsTheDamage() throws IOException {
        long endOffset = loseRange().endOffset();
        cluster.commitIsr(1, 2, 3);
        first.execute(() -> first.getPartition().advanceLogStartOffset(endOffset, 1_000, _ -> {}));
        cluster.scheduler.runForMs(1_000);
        wipeReplica(third);
        cluster.waitForCatchUp(3);
        cluster.scheduler.runForMs(5_000);

        for (TestBroker broker : List.of(first, second, third)) {
            assertThat(broker.directory.getDamagedPartitions()).isEmpty();
            assertThat(broker.readCommitted()).isEqualTo(VALUES.subList((int) endOffset, RECORD_COUNT));
        }
    }

    /** Without its index, the first broker can read nothing after the corruption. */
    @Test
    void losesOnlyTheOffsetsThatEveryReplicaLacks() throws IOException {
        first.fileSystem.deleteIfExists(findFile(first, ".index"));
        first.fileSystem.deleteIfExists(findFile(first, ".log"));
        corruptSegment(second, 10_000);
        wipeReplica(third);
        cluster.waitForCatchUp(3);
        OffsetRange lost = third.getLog().getDamage().findLostRange(0);

        assertThat(lost).isEqualTo(findCorruptRange(second));
        for (TestBroker broker : List.of(first, third)) {
            assertThat(readOffset(broker, lost.startOffset())).isEqualTo(ReadStatus.LOST);
            assertThat(broker.readRange(lost.endOffset(), RECORD_COUNT))
                    .isEqualTo(VALUES.subList((int) lost.endOffset(), RECORD_COUNT));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaderWithAPlaceholderKnowsTheSequencesOfLostBatches(boolean isRestarted) throws IOException {
        long lastOffset = FIRST_PRODUCER_RECORD_COUNT - 1;
        assertThat(loseRange()).matches(range -> range.containsOffset(lastOffset));
        cluster.scheduler.runForMs(100);
        if (isRestarted) {
            second.crash();
            second.start();
        }
        cluster.electLeader(2, List.of(2, 3));

        TestBroker.AppendResult retry = sendRecord(second, lastOffset);
        TestBroker.AppendResult next = cluster.waitForResult(second.append(0, 1, 0, FIRST_PRODUCER_RECORD_COUNT));

        assertThat(retry.error)
                .as("neither acknowledged nor appended, since its content is not stored")
                .isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(next.baseOffset).isEqualTo(RECORD_COUNT);
    }

    private TestBroker.AppendResult sendRecord(TestBroker broker, long offset) {
        return cluster.waitForResult(
                offset < FIRST_PRODUCER_RECORD_COUNT
                        ? broker.append(offset, 1, 0, (int) offset)
                        : broker.append(offset, 2, 0, (int) offset - FIRST_PRODUCER_RECORD_COUNT));
    }

    private OffsetRange loseRange() throws IOException {
        corruptSegment(first, findIndexedPosition(first, FIRST_PRODUCER_RECORD_COUNT - 1));
        second.crash();
        wipeReplica(third);
        wipeReplica(second);
        cluster.waitForCatchUp(2);
        cluster.waitForCatchUp(3);
        OffsetRange lost = first.getLog().getDamage().findLostRange(0);
        assertThat(lost.endOffset() - lost.startOffset()).isLessThan(20);
        assertThat(readOffset(first, lost.startOffset())).isEqualTo(ReadStatus.LOST);
        return lost;
    }

    private void wipeReplica(TestBroker broker) {
        broker.crash();
        broker.fileSystem.wipeDisk();
        broker.start();
        cluster.isr = cluster.isr.stream().filter(id -> id != broker.id).toList();
        cluster.publishImage();
    }

    private ReadStatus readOffset(TestBroker broker, long offset) {
        return broker.getPartition().read(offset, 1, true, (_, _, _, _) -> {});
    }

    private static OffsetRange findCorruptRange(TestBroker broker) {
        return broker.getLog().getDamage().findCorruptRange(0);
    }

    static void corruptSegment(TestBroker broker, long position) throws IOException {
        broker.fileSystem.corruptByte(findFile(broker, ".log"), position);
    }

    /**
     * Returns the position of the last index entry at or below {@code offset}. An entry has 28 bytes and starts with
     * both.
     */
    private static long findIndexedPosition(TestBroker broker, long offset) throws IOException {
        ByteBuffer slots = ByteBuffer.allocate(1_024);
        try (FileHandle file = broker.fileSystem.openFile(findFile(broker, ".index"), FileSystem.OpenMode.BUFFERED)) {
            file.read(slots, 0);
        }
        int index = 28;
        while (slots.getLong(index + 28) <= offset) {
            index += 28;
        }
        return slots.getLong(index + Long.BYTES);
    }

    private static Path findFile(TestBroker broker, String suffix) {
        return broker.fileSystem.listFiles().stream()
                .filter(file -> file.toString().endsWith(suffix))
                .findFirst()
                .orElseThrow();
    }
}
