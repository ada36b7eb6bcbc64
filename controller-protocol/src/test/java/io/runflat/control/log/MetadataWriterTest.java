package io.runflat.control.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryId;
import io.runflat.common.Endpoint;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.control.log.MetadataLog.Position;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicConfig;
import io.runflat.testkit.SimulationScheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MetadataWriterTest {
    private static final long TERM = 1;
    private static final TopicId TOPIC_ID = new TopicId(1, 1);

    private final CommittedMetadata committed = new CommittedMetadata();
    private final List<byte[]> entries = new ArrayList<>();
    private final MetadataWriter writer = new MetadataWriter(
            TERM,
            /* branchId= */ 1,
            committed,
            new RecordingLog(),
            new SimulationScheduler(1).createProcess("controller").createLoop("main"));

    @BeforeEach
    void writeTopic() {
        writer.writeRecord(new MetadataRecord.Formation(7, "cluster"));
        writer.writeRecord(new MetadataRecord.ClusterVersionChange(ClusterVersion.LATEST));
        writer.writeRecord(new MetadataRecord.Topic(TOPIC_ID, "topic", TopicConfig.DEFAULT, null));
    }

    @Test
    void entryHasOnlyTheLastRecordOfEachPartition() {
        for (int epoch = 0; epoch < 10; epoch++) {
            writePartitions(1_000, epoch);
        }
        writer.flushBatch();

        CommittedMetadata standby = replayEntries();
        assertThat(standby.getState().createRecords())
                .isEqualTo(writer.getState().createRecords());
        assertThat(entries.getFirst().length).isLessThan(standby.createSnapshot().length + 100);
    }

    @Test
    void changesAccumulateInOneEntryWhileTheUncommittedBytesAreAtTheirLimit() {
        for (int epoch = 0; epoch < 30; epoch++) {
            writePartitions(20_000, epoch);
            writer.flushBatch();
        }
        assertThat(entries.stream().mapToInt(entry -> entry.length).sum()).isBetween(4 << 20, 6 << 20);

        for (int index = 0; index < entries.size(); index++) {
            committed.applyEntry(new Position(TERM, index), entries.get(index));
            writer.flushBatch();
        }
        assertThat(replayEntries().getState().createRecords())
                .isEqualTo(writer.getState().createRecords());
    }

    @Test
    void committedStateOfTheLeaderSharesItsPartitionsWithTheWriter() {
        writePartitions(1, 0);
        writer.flushBatch();

        committed.applyEntry(new Position(TERM, 0), entries.getFirst().clone());

        PartitionId partitionId = new PartitionId(TOPIC_ID, 0);
        assertThat(committed.getState().findPartition(partitionId))
                .isSameAs(writer.getState().findPartition(partitionId));
    }

    @Test
    void entryOfASuccessorReplacesTheProposedEntryOfItsVersion() {
        writer.flushBatch();
        List<MetadataRecord> records = List.of(new MetadataRecord.Formation(8, "cluster"));

        committed.applyEntry(
                new Position(TERM + 1, 0), CommittedMetadata.encodeEntry(ClusterVersion.LATEST, TERM + 1, 1, records));

        assertThat(committed.getState().getFormationId()).isEqualTo(8);
    }

    @Test
    void summaryDecodesNoPartitionsAndEqualsThatOfTheWholeState() {
        writePartitions(10, 0);
        writer.flushBatch();
        Position position = new Position(TERM, 0);
        LogSummary expected = replayEntries().createSummary(position, 0, TERM);

        CommittedMetadata partial = CommittedMetadata.createForSummary();
        partial.applyEntry(position, entries.getFirst());

        assertThat(partial.getState().getPartitionCount()).isZero();
        assertThat(partial.createSummary(position, 0, TERM)).isEqualTo(expected);
        LogSummary empty = new CommittedMetadata().createSummary(Position.NONE, 0, 0);
        assertThat(CommittedMetadata.extendSummary(
                        empty, new LinkedHashMap<>(Map.of(position, entries.getFirst())), position))
                .isEqualTo(expected);
    }

    @Test
    void summaryHasEachSetOfBrokersSinceTheProvenCommit() {
        writeRecords(createRegistration(1), createRegistration(2));
        committed.applyEntry(new Position(TERM, 0), entries.getFirst());
        LogSummary applied = committed.createSummary(committed.getPosition(), 1, TERM);
        writeRecords(createRegistration(3));
        writeRecords(new MetadataRecord.BrokerRemoval(1));
        assertWitnessSets(applied, List.of(List.of(1, 2), List.of(1, 2, 3), List.of(2, 3)));

        committed.applyEntry(new Position(TERM, 1), entries.get(1));
        writer.recordCommittedVersion();
        writer.flushBatch();
        assertWitnessSets(applied, List.of(List.of(1, 2, 3), List.of(2, 3)));
    }

    /** Checks the summaries of a recovered log and of a running member that has applied only the first entry. */
    private void assertWitnessSets(LogSummary applied, List<List<Integer>> expected) {
        CommittedMetadata recovered = replayEntries();
        Position endPosition = recovered.getPosition();
        assertThat(recovered
                        .createSummary(endPosition, recovered.getProvenCommittedVersion(), TERM)
                        .listWitnessSets())
                .isEqualTo(expected);
        SequencedMap<Position, byte[]> unapplied = new LinkedHashMap<>();
        for (int index = 1; index < entries.size(); index++) {
            unapplied.put(new Position(TERM, index), entries.get(index));
        }
        assertThat(CommittedMetadata.extendSummary(applied, unapplied, endPosition)
                        .listWitnessSets())
                .isEqualTo(expected);
    }

    private void writeRecords(MetadataRecord... records) {
        List.of(records).forEach(writer::writeRecord);
        writer.flushBatch();
    }

    private static MetadataRecord createRegistration(int brokerId) {
        BrokerInfo broker =
                new BrokerInfo(brokerId, 1, null, Map.of(), new Endpoint("broker", 1), 1, List.of(), true, false);
        return new MetadataRecord.Broker(broker, 1, List.of());
    }

    private void writePartitions(int partitionCount, int epoch) {
        List<Integer> replicas = List.of(1, 2, 3);
        List<DirectoryId> directories = Collections.nCopies(3, new DirectoryId(5));
        PartitionInfo partition = new PartitionInfo(
                replicas, directories, List.of(), replicas, 1, epoch, epoch, 2, 2, -1, false, -1, List.of());
        for (int index = 0; index < partitionCount; index++) {
            writer.writeRecord(new MetadataRecord.Partition(new PartitionId(TOPIC_ID, index), partition));
        }
    }

    private CommittedMetadata replayEntries() {
        CommittedMetadata standby = new CommittedMetadata();
        for (int index = 0; index < entries.size(); index++) {
            standby.applyEntry(new Position(TERM, index), entries.get(index));
        }
        return standby;
    }

    private final class RecordingLog implements MetadataLog {
        @Override
        public void start(Listener listener) {}

        @Override
        public void append(long term, byte[] entry) {
            entries.add(entry);
        }

        @Override
        public void addBrokerReport(BrokerReport report) {}

        @Override
        public long getRedundantIndex(long term) {
            return Long.MAX_VALUE;
        }

        @Override
        public long getQuorumAgeNanos(long term) {
            return 0;
        }

        @Override
        public void close() {}
    }
}
