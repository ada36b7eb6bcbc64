package io.runflat.workload.history;

import static io.runflat.workload.history.ViolationKind.CORRUPT_RECORD;
import static io.runflat.workload.history.ViolationKind.DUPLICATE_RECORD;
import static io.runflat.workload.history.ViolationKind.INVALID_OFFSET;
import static io.runflat.workload.history.ViolationKind.INVENTED_COMMIT;
import static io.runflat.workload.history.ViolationKind.INVENTED_RECORD;
import static io.runflat.workload.history.ViolationKind.LOST_COMMIT;
import static io.runflat.workload.history.ViolationKind.LOST_RECORD;
import static io.runflat.workload.history.ViolationKind.OFFSET_CONFLICT;
import static io.runflat.workload.history.ViolationKind.OFFSET_GAP;
import static io.runflat.workload.history.ViolationKind.OFFSET_REWIND;
import static io.runflat.workload.history.ViolationKind.REORDERED_RECORD;
import static io.runflat.workload.history.ViolationKind.VANISHED_RECORD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.local.CommandException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that each check accepts what is legal and fails on what is not. All records go to partition 0. */
class HistoryCheckTest {
    private static final int RECORD_SIZE = 100;
    private static final ByteBuffer KEY =
            ByteBuffer.allocate(RecordFormat.KEY_SIZE).putLong(0, 42);

    private History history = createHistory(true, false);

    @Test
    void acceptsInterleavedProducersAndReadsThatPrecedeAcknowledgments() {
        List<ByteBuffer> log = IntStream.range(0, 3000)
                .mapToObj(index -> sendRecord(index % 2))
                .toList();
        readLog(createReader(), log);
        IntStream.range(0, log.size()).forEach(offset -> acknowledgeRecord(log.get(offset), offset));
        readLog(createReader(), log);
        assertViolationsAtEnd(0, log.size());
    }

    @Test
    void reportsEachKindOfViolationWhenItFirstOccurs() {
        List<String> examples = new ArrayList<>();
        history.getViolations().setExampleListener(examples::add);
        ByteBuffer value = sendRecord(0);
        IntStream.range(0, 100).forEach(_ -> acknowledgeRecord(value, -1));
        assertThat(examples).hasSize(5).allMatch(example -> example.startsWith("INVALID_OFFSET: partition 0"));
        createReader().checkRecord(0, 7, KEY, value);
        assertThat(examples).hasSize(6).last().isEqualTo("OFFSET_GAP: partition 0, offset 7: reader expected offset 0");
    }

    @ParameterizedTest
    @CsvSource({"12, 3, EXPIRED_UNREAD", "11, 3, OFFSET_GAP", "12, 2, OFFSET_GAP"})
    void gapIsAnExpiryOnlyIfItsRecordsAreOldAndDeleted(long nowSeconds, long startOffset, ViolationKind expected) {
        List<ByteBuffer> log = sendRecords(4);
        RetentionWindow window =
                new RetentionWindow(2, TimeUnit.SECONDS.toNanos(10), () -> TimeUnit.SECONDS.toNanos(nowSeconds));
        IntStream.range(0, 4)
                .forEach(offset -> window.recordAcknowledgment(0, offset, TimeUnit.SECONDS.toNanos(offset)));
        ReadChecker reader = new ReadChecker(history, history.getGroups().getFirst(), false);
        reader.enableExpiryCheck(window, _ -> startOffset);

        reader.checkRecord(0, 0, KEY, log.get(0));
        reader.checkRecord(0, 3, KEY, log.get(3));

        assertViolations(expected);
    }

    @Test
    void detectsAChangeOfAnyByte() {
        ByteBuffer value = sendRecord(0);
        for (int index = 0; index < RECORD_SIZE; index++) {
            ByteBuffer changed = ByteBuffer.allocate(RECORD_SIZE).put(0, value, 0, RECORD_SIZE);
            changed.put(index, (byte) (value.get(index) ^ 1));
            assertThat(createReader().checkRecord(0, 0, KEY, changed)).isFalse();
        }
        assertThat(history.getViolations().getCounts())
                .containsEntry(INVENTED_RECORD, (long) RecordFormat.HEADER_SIZE)
                .containsEntry(CORRUPT_RECORD, (long) RECORD_SIZE - RecordFormat.HEADER_SIZE);
    }

    @Test
    void detectsATruncatedValue() {
        createReader().checkRecord(0, 0, KEY, sendRecord(0).slice(0, RECORD_SIZE - 1));
        assertViolations(CORRUPT_RECORD);
    }

    @Test
    void detectsRecordsThatWereNotSentToThePartition() {
        ByteBuffer value = sendRecord(0);
        ByteBuffer unsent = ByteBuffer.allocate(RECORD_SIZE);
        history.getFormat().writeValue(unsent, 0, 42, 0, 1, 0);
        createReader().checkRecord(0, 0, KEY, unsent);
        createReader().checkRecord(1, 0, KEY, value);
        createReader().checkRecord(0, 0, ByteBuffer.allocate(RecordFormat.KEY_SIZE), value);
        createReader().checkRecord(0, 0, KEY, ByteBuffer.allocate(RECORD_SIZE));
        createReader().checkRecord(0, 0, null, null);
        assertThat(history.getViolations().getCounts())
                .containsEntry(INVENTED_RECORD, 5L)
                .hasSize(1);
    }

    @Test
    void detectsTwoAcknowledgmentsOfOneOffset() {
        acknowledgeRecord(sendRecord(0), 0);
        acknowledgeRecord(sendRecord(1), 0);
        assertViolations(OFFSET_CONFLICT);
    }

    @Test
    void detectsAnotherRecordAtAnAcknowledgedOffset() {
        acknowledgeRecord(sendRecord(0), 0);
        readLog(createReader(), List.of(sendRecord(0)));
        assertViolations(OFFSET_CONFLICT);
    }

    @Test
    void detectsReadersThatDisagree() {
        readLog(createReader(), List.of(sendRecord(0)));
        readLog(createReader(), List.of(sendRecord(1)));
        assertViolations(OFFSET_CONFLICT);
    }

    @Test
    void detectsAnAcknowledgmentWithoutAnOffset() {
        acknowledgeRecord(sendRecord(0), -1);
        assertViolations(INVALID_OFFSET);
    }

    @Test
    void acceptsAnOldDuplicateWithoutAnOffsetOnlyIfItIsInTheLog() {
        List<ByteBuffer> log = sendRecords(7);
        readLog(createReader(), log.subList(1, 7));
        history.recordAcknowledgmentWithoutOffset(0, 0, 1);
        assertViolationsAtEnd(0, 6);
        history.recordAcknowledgmentWithoutOffset(0, 0, 0);
        assertViolationsAtEnd(0, 6, LOST_RECORD);
    }

    @Test
    void detectsALostOldDuplicateAfterUnobservedOffsets() {
        history = createHistory(true, true);
        List<ByteBuffer> values = sendRecords(8);
        acknowledgeRecord(values.get(1), 1);
        IntStream.range(3, 8).forEach(sequence -> acknowledgeRecord(values.get(sequence), sequence - 1));
        history.recordAcknowledgmentWithoutOffset(0, 0, 0);
        assertViolationsAtEnd(1, 7);
        history.recordAcknowledgmentWithoutOffset(0, 0, 2);
        assertViolationsAtEnd(1, 7, LOST_RECORD);
    }

    @Test
    void detectsAMissingOffsetWithinTheLastFiveBatches() {
        readLog(createReader(), sendRecords(5));
        history.recordAcknowledgmentWithoutOffset(0, 0, 0);
        assertViolationsAtEnd(0, 5, INVALID_OFFSET);
    }

    @Test
    void detectsAGap() {
        ReadChecker reader = createReader();
        reader.checkRecord(0, 0, KEY, sendRecord(0));
        reader.checkRecord(0, 2, KEY, sendRecord(0));
        assertViolations(OFFSET_GAP);
    }

    @Test
    void detectsARewindWithoutARebalance() {
        List<ByteBuffer> log = sendRecords(2);
        ReadChecker reader = createReader();
        readLog(reader, log);
        reader.checkRecord(0, 1, KEY, log.get(1));
        assertViolations(OFFSET_REWIND);
    }

    @Test
    void detectsADuplicateFromAnIdempotentProducer() {
        List<ByteBuffer> sent = sendRecords(2);
        readLog(createReader(), List.of(sent.get(0), sent.get(1), sent.get(0)));
        assertViolationsAtEnd(0, 3, DUPLICATE_RECORD);
    }

    @Test
    void detectsReorderingOfAnIdempotentProducer() {
        readLog(createReader(), sendRecords(2).reversed());
        assertViolationsAtEnd(0, 2, REORDERED_RECORD);
    }

    @Test
    void acceptsAFailedSendThatIsAbsent() {
        List<ByteBuffer> sent = sendRecords(3);
        acknowledgeRecord(sent.get(0), 0);
        acknowledgeRecord(sent.get(2), 1);
        assertViolationsAtEnd(0, 2);
    }

    @Test
    void acceptsDuplicatesAndLateFailedSendsWithoutIdempotence() {
        history = createHistory(false, false);
        List<ByteBuffer> sent = sendRecords(3);
        readLog(createReader(), List.of(sent.get(1), sent.get(1), sent.get(2), sent.get(0)));
        acknowledgeRecord(sent.get(1), 1);
        acknowledgeRecord(sent.get(2), 2);
        assertThat(new FinalChecks(history).checkSequences(0)).isEqualTo(1);
        assertViolations();
    }

    @Test
    void detectsReorderingOfAcknowledgedRecordsWithoutIdempotence() {
        history = createHistory(false, false);
        List<ByteBuffer> sent = sendRecords(2);
        acknowledgeRecord(sent.get(0), 1);
        acknowledgeRecord(sent.get(1), 0);
        assertViolationsAtEnd(0, 2, REORDERED_RECORD);
    }

    @Test
    void detectsAnAcknowledgedRecordBeyondTheLogEnd() {
        acknowledgeRecord(sendRecord(0), 0);
        assertViolationsAtEnd(0, 0, LOST_RECORD);
    }

    @Test
    void detectsAReadRecordBeyondTheLogEnd() {
        readLog(createReader(), sendRecords(2));
        assertViolationsAtEnd(0, 1, VANISHED_RECORD);
    }

    @Test
    void acceptsDeletedRecordsOnlyWithRetention() {
        acknowledgeRecord(sendRecord(0), 0);
        assertViolationsAtEnd(1, 1, LOST_RECORD);

        history = createHistory(true, true);
        acknowledgeRecord(sendRecord(0), 0);
        assertViolationsAtEnd(1, 1);
    }

    @Test
    void acceptsSkippedRecordsOnlyBelowTheLogStart() {
        history = createHistory(true, true);
        createReader().checkRecord(0, 5, KEY, sendRecord(0));
        assertViolationsAtEnd(5, 6);
        assertViolationsAtEnd(4, 6, OFFSET_GAP);
    }

    @Test
    void acceptsRedeliveryFromTheCommittedOffsetAndDoesNotCountIt() {
        List<ByteBuffer> log = sendRecords(3);
        ReadChecker nextOwner = reassignPartition(log.subList(0, 2), 1);
        assertThat(nextOwner.checkRecord(0, 1, KEY, log.get(1))).isFalse();
        assertThat(nextOwner.checkRecord(0, 2, KEY, log.get(2))).isTrue();
        assertViolations();
    }

    @Test
    void repeatsACommitWhoseResponseWasLostButNeverCommitsAnUndeliveredRecord() {
        ReadChecker nextOwner = reassignPartition(sendRecords(3), 1);

        assertThat(nextOwner.getPosition(0, () -> 3)).isEqualTo(3);
        assertThat(nextOwner.getPosition(0, () -> 4)).isNegative();
        assertThat(nextOwner.getPosition(0, () -> -1)).isNegative();
    }

    @Test
    void detectsAGroupThatResumesBelowItsCommit() {
        List<ByteBuffer> log = sendRecords(2);
        reassignPartition(log, 1).checkRecord(0, 0, KEY, log.get(0));
        assertViolations(LOST_COMMIT);
    }

    @Test
    void detectsAGroupThatResumesAboveWhatItRead() {
        reassignPartition(sendRecords(2), 1).checkRecord(0, 3, KEY, sendRecord(0));
        assertViolations(OFFSET_GAP);
    }

    @Test
    void checksTheStoredOffsetAgainstCommitsAndDeliveries() {
        reassignPartition(sendRecords(3), 2);
        ReadProgress group = history.getGroups().getFirst();
        FinalChecks checks = new FinalChecks(history);
        checks.checkCommittedOffset(group, 0, 2);
        checks.checkCommittedOffset(group, 0, 3);
        assertViolations();
        checks.checkCommittedOffset(group, 0, 1);
        assertViolations(LOST_COMMIT);
        checks.checkCommittedOffset(group, 0, 4);
        assertViolations(LOST_COMMIT, INVENTED_COMMIT);
    }

    @Test
    void checksALoadedHistoryLikeTheOriginal(@TempDir Path directory) {
        List<ByteBuffer> log = sendRecords(2000);
        acknowledgeRecord(log.getLast(), 1999);
        reassignPartition(log, 1500);
        HistoryFile.saveHistory(history, directory.resolve("history"));
        history = HistoryFile.loadHistory(directory.resolve("history"));

        readLog(createReader(), log);
        assertViolationsAtEnd(0, 2000);
        new FinalChecks(history).checkCommittedOffset(history.getGroups().getFirst(), 0, 1499);
        assertViolationsAtEnd(0, 1999, LOST_RECORD, LOST_COMMIT);
    }

    @Test
    void rejectsATruncatedHistoryFile(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("history");
        HistoryFile.saveHistory(history, file);
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 4));
        assertThatThrownBy(() -> HistoryFile.loadHistory(file)).isInstanceOf(CommandException.class);
    }

    @Test
    void recoversSequencesBeyondTheStoredBits() {
        long sequence = (3L << 24) + 2;
        int entry = OffsetTable.createEntry(History.MAX_PRODUCER_COUNT - 1, sequence, true);
        assertThat(OffsetTable.getSequence(entry, sequence - 10)).isEqualTo(sequence);
        assertThat(OffsetTable.getSequence(entry, sequence + 10)).isEqualTo(sequence);
        assertThat(OffsetTable.getProducer(entry)).isEqualTo(History.MAX_PRODUCER_COUNT - 1);
    }

    private static History createHistory(boolean isIdempotent, boolean hasRetention) {
        return new History(new History.Settings(
                7, "topic", 2, 2, RECORD_SIZE, PayloadKind.random, isIdempotent, hasRetention, List.of("group")));
    }

    private ByteBuffer sendRecord(int producer) {
        ByteBuffer value = ByteBuffer.allocate(RECORD_SIZE);
        history.getFormat().writeValue(value, 0, KEY.getLong(0), producer, history.recordSend(producer, 0), 123);
        return value;
    }

    private List<ByteBuffer> sendRecords(int recordCount) {
        return Stream.generate(() -> sendRecord(0)).limit(recordCount).toList();
    }

    private void acknowledgeRecord(ByteBuffer value, long offset) {
        history.recordAcknowledgment(RecordFormat.getProducer(value), 0, RecordFormat.getSequence(value), offset);
    }

    private ReadChecker createReader() {
        return new ReadChecker(history, new ReadProgress("reader", 2), true);
    }

    private static void readLog(ReadChecker reader, List<ByteBuffer> log) {
        IntStream.range(0, log.size()).forEach(offset -> reader.checkRecord(0, offset, KEY, log.get(offset)));
    }

    /** One group member reads and commits; returns the member that then takes over. */
    private ReadChecker reassignPartition(List<ByteBuffer> delivered, long committedOffset) {
        ReadProgress group = history.getGroups().getFirst();
        readLog(new ReadChecker(history, group, false), delivered);
        group.recordCommit(0, committedOffset);
        ReadChecker nextOwner = new ReadChecker(history, group, false);
        nextOwner.recordAssignment(0);
        return nextOwner;
    }

    private void assertViolationsAtEnd(long startOffset, long endOffset, ViolationKind... expected) {
        FinalChecks checks = new FinalChecks(history);
        checks.checkLogBounds(0, startOffset, endOffset);
        checks.checkSkippedRecords(0, startOffset);
        checks.checkSequences(0);
        assertViolations(expected);
    }

    private void assertViolations(ViolationKind... expected) {
        assertThat(history.getViolations().getCounts().keySet()).containsExactlyInAnyOrder(expected);
    }
}
