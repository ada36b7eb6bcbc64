package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.DeleteRecordsRequest;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.metadata.PartitionInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordDeletionsTest {
    private final TestCluster cluster = new TestCluster(3);
    private final PartitionId partitionId = cluster.createAllMembersPartition("topic", 1, 2, 3);

    @Test
    void storesTheHighestOffsetWithoutInvalidatingProposals() {
        PartitionInfo previous = getPartition();

        assertThat(List.of(50L, 100L, 70L))
                .map(offset -> deleteRecords(partitionId, 0, offset))
                .containsOnly(ControllerError.NONE);

        assertThat(getPartition().deletedPrefixes().positions()).containsExactly(new LogPosition(0, 100));
        assertThat(getPartition().partitionEpoch()).isEqualTo(previous.partitionEpoch());
    }

    /** The lower offset follows a forced election, and a second one can restore the longer log. */
    @Test
    void keepsTheEarlierPrefixUntilALaterOneIncludesIt() {
        deleteRecords(partitionId, 0, 100);
        cluster.crashBroker(1);
        int epoch = getPartition().leaderEpoch();

        deleteRecords(partitionId, epoch, 70);
        assertThat(getPartition().deletedPrefixes().positions())
                .containsExactly(new LogPosition(0, 100), new LogPosition(epoch, 70));

        deleteRecords(partitionId, epoch, 100);
        assertThat(getPartition().deletedPrefixes().positions()).containsExactly(new LogPosition(epoch, 100));
    }

    @ParameterizedTest
    @CsvSource({"10, 100, offsets 10 to 59", "10, 40, offsets 10 to 39", "60, 100, "})
    void previewOfAForcedElectionNamesTheRecordsThatTheWinnerDeletes(
            long startOffset, long endOffset, @Nullable String expectedRange) {
        cluster.crashBroker(1);
        deleteRecords(partitionId, getPartition().leaderEpoch(), 60);
        List.of(2, 3).forEach(cluster::crashBroker);
        cluster.restartBroker(1);
        cluster.send(cluster.createReply(partitionId, 1, new LogPosition(0, endOffset), startOffset));
        var target = new ElectLeadersRequest.Target(partitionId, getPartition().leaderEpoch());

        var response = cluster.send(new ElectLeadersRequest(ElectLeadersRequest.Type.FORCED, List.of(target), true));

        String message = response.results().getFirst().outcome().message();
        if (expectedRange == null) {
            assertThat(message).startsWith("Broker 1 has").doesNotContain("deletes");
        } else {
            assertThat(message).contains("broker 1 deletes its records at " + expectedRange + " without");
        }
    }

    @Test
    void deletionAfterAForcedElectionCoversOnlyTheRecordsThatItsWinnerKept() {
        List.of(1, 2, 3).forEach(cluster::crashBroker);
        cluster.restartBroker(3);
        cluster.send(cluster.createReply(partitionId, 3, new LogPosition(0, 10), 0L));
        var target = new ElectLeadersRequest.Target(partitionId, getPartition().leaderEpoch());
        cluster.send(new ElectLeadersRequest(ElectLeadersRequest.Type.FORCED, List.of(target), false));
        int epoch = getPartition().leaderEpoch();

        assertThat(deleteRecords(partitionId, epoch, 15))
                .as("while the replaced ISR may serve")
                .isEqualTo(ControllerError.TIMED_OUT);

        assertThat(List.of(new LogPosition(0, 20), new LogPosition(epoch, 20)))
                .map(getPartition().deletedPrefixes()::findEndOffsetInLastEpoch)
                .containsExactly(10L, 15L);

        List.of(1, 2).forEach(cluster::restartBroker);
        cluster.scheduler.runForMs(5_000);
        assertThat(deleteRecords(partitionId, getPartition().leaderEpoch(), 15)).isEqualTo(ControllerError.NONE);
    }

    @Test
    void rejectsAReplacedLeaderAnUnknownTopicAndANegativeOffset() {
        cluster.crashBroker(1);
        int epoch = getPartition().leaderEpoch();

        assertThat(deleteRecords(partitionId, 0, 100)).isEqualTo(ControllerError.STALE_LEADER_EPOCH);
        assertThat(deleteRecords(new PartitionId(new TopicId(7, 7), 0), epoch, 100))
                .isEqualTo(ControllerError.UNKNOWN_TOPIC_ID);
        assertThat(deleteRecords(partitionId, epoch, -1)).isEqualTo(ControllerError.INVALID_REQUEST);
        assertThat(getPartition().deletedPrefixes().positions()).isEmpty();
    }

    private ControllerError deleteRecords(PartitionId id, int leaderEpoch, long offset) {
        var deletion = new DeleteRecordsRequest.Deletion(id, new LogPosition(leaderEpoch, offset));
        return cluster.send(new DeleteRecordsRequest(List.of(deletion)))
                .outcomes()
                .getFirst()
                .error();
    }

    private PartitionInfo getPartition() {
        return cluster.getPartition(partitionId);
    }
}
