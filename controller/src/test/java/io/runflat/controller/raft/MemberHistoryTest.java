package io.runflat.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.runflat.common.Endpoint;
import io.runflat.control.log.CommittedMetadata;
import io.runflat.control.log.LogSummary;
import io.runflat.control.log.MetadataHistory;
import io.runflat.control.log.MetadataLog.Position;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

/** Each compared log ends with Raft's own first entry of term 5, which no summary of the controller includes. */
class MemberHistoryTest {
    private static final long FORMATION_ID = 7;

    private final MemberHistory history = new MemberHistory();
    private final List<LogEntryProto> entries = new ArrayList<>();
    private long snapshotEntryIndex = Position.NONE.index();
    private final RaftLogView log = new RaftLogView() {
        @Override
        public Position getEndPosition() {
            return new Position(entries.getLast().getTerm(), entries.getLast().getIndex());
        }

        @Override
        public long getSnapshotEntryIndex() {
            return snapshotEntryIndex;
        }

        @Override
        public List<LogEntryProto> readEntries(long firstIndex, long lastIndex) {
            return entries.stream()
                    .filter(entry -> entry.getIndex() >= firstIndex && entry.getIndex() <= lastIndex)
                    .toList();
        }
    };

    @Test
    void rejectsItsStatusToAPeerWithACommitThatItsTermLacks() {
        history.updateAppliedSummary(createSummary(1, 4));
        addRaftEntry(5, 8);

        assertRejected(createSummary(2, 10));
    }

    @Test
    void respondsToAPeerWhoseCommitsItHasOrMayStillReceive() {
        history.updateAppliedSummary(createSummary(1, 4));
        addRaftEntry(5, 8);

        assertAccepted(createSummary(1, 3));
        assertAccepted(createSummary(5, 10));
    }

    @Test
    void logWithoutMetadataRejectsAPeerWithAnEarlierCommit() {
        history.updateSummary(new CommittedMetadata().createSummary(Position.NONE, 0, 0));
        addRaftEntry(5, 0);

        assertRejected(createSummary(2, 10));
    }

    @Test
    void entriesThatAreNotAppliedYetCountAsPresent() {
        history.updateAppliedSummary(createSummary(1, 4));
        addMetadataEntry(1, 5, 5, List.of());
        addRaftEntry(5, 6);

        assertAccepted(createSummary(1, 5));
        assertRejected(createSummary(1, 6));

        addMetadataEntry(5, 7, 6, List.of());
        assertThat(history.summarizeToEnd(log).version()).isEqualTo(6);
    }

    @Test
    void formationThatIsNotAppliedYetIdentifiesTheHistory() {
        history.updateSummary(new CommittedMetadata().createSummary(Position.NONE, 0, 0));
        addMetadataEntry(1, 1, 1, List.of(new MetadataRecord.Formation(FORMATION_ID, "test")));
        addRaftEntry(5, 2);
        assertAccepted(createSummary(1, 1));

        entries.clear();
        addMetadataEntry(1, 1, 1, List.of(new MetadataRecord.Formation(FORMATION_ID + 1, "test")));
        addRaftEntry(5, 3);
        assertRejected(createSummary(1, 1));
    }

    @Test
    void truncatedTailOfTheRecoveredLogDoesNotCount() {
        history.updateSummary(new LogSummary(
                FORMATION_ID, new Position(1, 6), 6, MetadataHistory.EMPTY, 4, 1, List.of(), List.of(), null, null));
        history.updateAppliedSummary(createSummary(1, 4));
        addRaftEntry(5, 5);

        assertAccepted(createSummary(1, 4));
        assertRejected(createSummary(1, 6));
    }

    /** The leader may have committed these entries, and the brokers may have witnessed later ones. */
    @Test
    void gateAsksTheBrokersThatUnappliedEntriesOfTheSameTermRegister() throws IOException {
        history.updateAppliedSummary(new LogSummary(
                FORMATION_ID,
                new Position(1, 4),
                4,
                MetadataHistory.EMPTY,
                4,
                1,
                List.of(1, 2, 3),
                List.of(3),
                null,
                null));
        BrokerInfo added = new BrokerInfo(4, 1, null, Map.of(), new Endpoint("broker", 1), 1, List.of(), true, false);
        addMetadataEntry(1, 5, 5, List.of(new MetadataRecord.Broker(added, 1, List.of())));
        assertThat(history.summarizeForGate(log, log.getEndPosition()).brokerIds())
                .containsExactly(1, 2, 3, 4);

        addMetadataEntry(1, 6, 6, List.of(new MetadataRecord.BrokerRemoval(2)));
        LogSummary summary = history.summarizeForGate(log, log.getEndPosition());
        assertThat(summary.brokerIds()).containsExactly(1, 3, 4);
        assertThat(summary.version()).isEqualTo(6);
    }

    /** The snapshot may have a voter change, which the status would omit. */
    @Test
    void gateGetsNoStatusUntilAnInstalledSnapshotIsLoaded() throws IOException {
        history.updateAppliedSummary(createSummary(1, 4));
        snapshotEntryIndex = 8;
        addMetadataEntry(1, 9, 9, List.of());

        assertThatIOException()
                .isThrownBy(() -> history.summarizeForGate(log, log.getEndPosition()))
                .withMessageContaining("loading a snapshot");

        history.updateAppliedSummary(createSummary(1, 8));
        assertThat(history.summarizeForGate(log, log.getEndPosition()).version())
                .isEqualTo(9);
    }

    @Test
    void gateGetsNoStatusWhoseEndWasTruncated() {
        history.updateAppliedSummary(createSummary(1, 4));
        addRaftEntry(5, 5);

        assertThatIOException()
                .isThrownBy(() -> history.summarizeForGate(log, new Position(1, 5)))
                .withMessageContaining("truncated");
    }

    private void assertAccepted(LogSummary peerSummary) {
        assertThatNoException().isThrownBy(() -> MemberHistory.checkPeer(history.summarizeToEnd(log), peerSummary));
    }

    private void assertRejected(LogSummary peerSummary) {
        assertThatIOException()
                .isThrownBy(() -> MemberHistory.checkPeer(history.summarizeToEnd(log), peerSummary))
                .withMessageContaining("different histories");
    }

    private void addRaftEntry(long term, long index) {
        entries.add(LogEntryProto.newBuilder().setTerm(term).setIndex(index).build());
    }

    private void addMetadataEntry(long term, long index, long version, List<MetadataRecord> records) {
        byte[] bytes = CommittedMetadata.encodeEntry(ClusterVersion.LATEST, term, version, records);
        entries.add(LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(bytes)))
                .build());
    }

    private static LogSummary createSummary(long term, long version) {
        return new LogSummary(
                FORMATION_ID,
                new Position(term, version),
                version,
                MetadataHistory.EMPTY,
                version,
                term,
                List.of(),
                List.of(),
                null,
                null);
    }
}
