package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.common.LogPosition;
import io.runflat.storage.file.FormatVersion;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A history of many pieces, through the checkpoint, the WAL and a follower's reset. */
class SnapshotPiecesTest {
    private static final int PRODUCER_COUNT = 7_000;
    private static final int EPOCH_COUNT = 4_200;

    private final SimulatedStorage storage = new SimulatedStorage(1).startDirectory();
    private final PartitionLog leader = storage.createLog(0);
    private final List<TestBatch> oldBatches = storage.appendCommittedBatches(storage.createLog(1), 3, 100);

    @BeforeEach
    void fillHistory() {
        for (int producerId = 0; producerId < PRODUCER_COUNT; producerId++) {
            if (producerId < EPOCH_COUNT) {
                leader.appendEpochMarker(producerId + 2);
            }
            storage.scheduler.runUntil(() -> storage.getStore(0).hasCapacity(100), SimulatedStorage.TIMEOUT_MS);
            new TestBatch(leader.getEndEpoch(), producerId, 1, 70, 0, producerId, 0).appendTo(leader);
            leader.advanceCommittedOffset(leader.getEndOffset());
        }
        storage.waitUntilDurable(leader);
    }

    @Test
    void historySurvivesACheckpoint() {
        forceCheckpoints();
        storage.restartAfterPowerLoss();

        assertHistory(storage.findLog(0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resetSurvivesARestart(boolean checkpointsBetweenPieces) {
        LogSnapshot snapshot = leader.createCommittedSnapshot();
        new TestBatch(leader.getEndEpoch(), PRODUCER_COUNT, 1, 70, 0, 0, 1).appendTo(leader);
        leader.advanceCommittedOffset(leader.getEndOffset());
        PartitionLog follower = storage.findLog(1);
        int lastIndex = snapshot.getPieceCount() - 1;
        assertThat(lastIndex).isGreaterThan(1);
        for (int index = 0; index < lastIndex; index++) {
            assertThat(snapshot.encodePiece(index, FormatVersion.CURRENT).history().length)
                    .isLessThan(320 << 10);
            assertThat(follower.receiveSnapshotPiece(snapshot.encodePiece(index, FormatVersion.CURRENT)))
                    .isNull();
        }
        if (checkpointsBetweenPieces) {
            forceCheckpoints();
        }

        follower.resetTo(follower.receiveSnapshotPiece(snapshot.encodePiece(lastIndex, FormatVersion.CURRENT)));
        storage.waitUntilDurable(follower);
        storage.restartAfterPowerLoss();

        assertHistory(storage.findLog(1));
    }

    @Test
    void incompleteSnapshotChangesNothing() {
        LogSnapshot snapshot = leader.createCommittedSnapshot();
        storage.findLog(1).receiveSnapshotPiece(snapshot.encodePiece(0, FormatVersion.CURRENT));
        forceCheckpoints();
        storage.restartAfterPowerLoss();

        PartitionLog follower = storage.findLog(1);
        storage.assertLogEndsWith(follower, oldBatches);
        assertThat(follower.getProducerHistory().containsProducer(0)).isFalse();
        storage.appendBatch(follower, 100);
        assertThatThrownBy(() -> follower.receiveSnapshotPiece(snapshot.encodePiece(1, FormatVersion.CURRENT)))
                .hasMessageContaining("lacks its first piece");
    }

    /** Writes more than the WAL holds. */
    private void forceCheckpoints() {
        storage.appendCommittedBatches(storage.createLog(2), 1_500, 900);
    }

    private static void assertHistory(PartitionLog log) {
        assertThat(log.getEndPosition()).isEqualTo(new LogPosition(EPOCH_COUNT + 1, PRODUCER_COUNT));
        for (int producerId = 0; producerId < PRODUCER_COUNT; producerId++) {
            assertThat(log.getProducerHistory().classifyBatch(producerId, (short) 0, 0, 1))
                    .isEqualTo(producerId);
            assertThat(log.getEpochHistory().findEpochOfOffset(producerId))
                    .isEqualTo(Math.min(producerId + 2, EPOCH_COUNT + 1));
        }
        assertThat(log.getProducerHistory().classifyBatch(0, (short) 0, 1, 1))
                .isEqualTo(ProducerHistory.NEXT_IN_SEQUENCE);
    }
}
