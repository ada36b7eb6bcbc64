package io.runflat.workload.history;

import static io.runflat.workload.history.TransactionChecker.NO_GROUP_OFFSET;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test plants one anomaly, or shows that a similar history is legal. */
final class TransactionCheckerTest {
    private static final String ID = "id";
    private static final long KEY = 7;

    private final Violations violations = new Violations();
    private TransactionChecker checker = new TransactionChecker(2, false, violations);
    private ProducerInstance producer = initializeProducer();

    @Test
    void acceptsInterleavedTransactionsAndAnAbort() {
        ProducerInstance other = checker.createProducer("other");
        checker.recordInitialization(other);
        Transaction aborted = checker.beginTransaction(other);
        Transaction committed = writeBothPartitions(0);
        writeRecord(aborted, 0, 1);
        writeRecord(committed, 0, 2);
        commitTransaction(committed);

        readRecord(committed, 0, 0, 0);
        checker.recordOmission(0, 1, 2);
        readRecord(committed, 2, 0, 2);
        readRecord(committed, 1, 1, 0);

        assertViolations();
    }

    @Test
    void detectsAReadBeforeTheCommitRequest() {
        readRecord(writeBothPartitions(0), 0, 0, 0);

        assertViolations(ViolationKind.UNCOMMITTED_READ);
    }

    @Test
    void detectsALostTransaction() {
        commitTransaction(writeBothPartitions(0));

        assertViolations(ViolationKind.LOST_RECORD);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void indeterminateCommitIsVisibleInAllPartitionsOrNone(int visibleCount) {
        Transaction transaction = writeBothPartitions(0);
        checker.recordCommitRequest(transaction);
        for (int partition = 0; partition < visibleCount; partition++) {
            readRecord(transaction, partition, partition, 0);
        }

        assertViolationIf(visibleCount == 1, ViolationKind.PARTIAL_TRANSACTION);
    }

    @Test
    void detectsReadersThatDisagree() {
        Transaction transaction = writeBothPartitions(0);
        checker.recordOmission(1, 0, 1);
        commitAndRead(transaction, 0);

        assertViolations(ViolationKind.VANISHED_RECORD);
    }

    @Test
    void detectsADuplicate() {
        Transaction transaction = writeBothPartitions(0);
        commitAndRead(transaction, 0);
        readRecord(transaction, 0, 0, 5);

        assertViolations(ViolationKind.DUPLICATE_RECORD);
    }

    @Test
    void detectsReorderedTransactions() {
        commitAndRead(writeBothPartitions(5), 5);
        commitAndRead(writeBothPartitions(0), 0);

        assertViolations(ViolationKind.REORDERED_RECORD);
    }

    @Test
    void detectsAReusedOffset() {
        writeBothPartitions(0);
        commitAndRead(writeBothPartitions(0), 0);

        assertViolations(ViolationKind.OFFSET_CONFLICT);
    }

    @Test
    void detectsARecordInAnotherPartition() {
        readRecord(writeBothPartitions(0), 0, 1, 0);

        assertViolations(ViolationKind.INVENTED_RECORD);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitMustBeRequestedBeforeASuccessorIsInitialized(boolean isLate) {
        Transaction transaction = writeBothPartitions(0);
        if (!isLate) {
            checker.recordCommitRequest(transaction);
        }
        initializeProducer();
        commitAndRead(transaction, 0);

        assertViolationIf(isLate, ViolationKind.FENCED_COMMIT);
    }

    @Test
    void eitherOfTwoConcurrentInitializationsMayWin() {
        ProducerInstance other = checker.createProducer(ID);
        producer = initializeProducer();
        checker.recordInitialization(other);
        commitAndRead(writeBothPartitions(0), 0);

        assertViolations();
    }

    @Test
    void detectsAnOffsetWithoutItsOutput() {
        Transaction transaction = writeBothPartitions(0);
        checker.recordGroupOffset(transaction);
        checker.recordCommitRequest(transaction);
        fetchGroupOffset(transaction.getId());

        assertViolations(ViolationKind.PARTIAL_TRANSACTION);
    }

    @Test
    void detectsOutputWithoutItsOffset() {
        Transaction transaction = writeBothPartitions(0);
        checker.recordGroupOffset(transaction);
        checker.recordCommitRequest(transaction);
        readRecord(transaction, 0, 0, 0);
        readRecord(transaction, 1, 1, 0);
        fetchGroupOffset(NO_GROUP_OFFSET);

        assertViolations(ViolationKind.LOST_COMMIT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void offsetFetchMustIncludeTheCommitsBeforeItsStart(boolean startsAfterCommit) {
        Transaction transaction = writeBothPartitions(0);
        checker.recordGroupOffset(transaction);
        long minOffset = checker.getMinGroupOffset(ID);
        commitAndRead(transaction, 0);
        checker.checkGroupOffset(ID, startsAfterCommit ? checker.getMinGroupOffset(ID) : minOffset, NO_GROUP_OFFSET);

        assertViolationIf(startsAfterCommit, ViolationKind.LOST_COMMIT);
    }

    @Test
    void detectsTheOffsetOfAnAbortedTransactionAndAnInventedOne() {
        Transaction transaction = writeBothPartitions(0);
        checker.recordGroupOffset(transaction);
        fetchGroupOffset(transaction.getId());
        fetchGroupOffset(100);

        assertViolations(ViolationKind.UNCOMMITTED_READ, ViolationKind.INVENTED_COMMIT);
    }

    @Test
    void detectsAFallingStableOffset() {
        checker.checkStableOffset(0, checker.getMinStableOffset(0), 5);
        checker.checkStableOffset(0, checker.getMinStableOffset(0), 4);

        assertViolations(ViolationKind.STABLE_OFFSET_REGRESSION);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyACommittedRecordSupersedesAKey(boolean isAborted) {
        checker = new TransactionChecker(2, true, violations);
        producer = initializeProducer();
        commitTransaction(writeBothPartitions(0));
        Transaction successor = writeBothPartitions(2);
        if (!isAborted) {
            commitAndRead(successor, 2);
        }

        assertViolationIf(isAborted, ViolationKind.LOST_RECORD);
    }

    @Test
    void deletedRecordsNeedNoReader() {
        commitTransaction(writeBothPartitions(0));
        checker.recordLogStart(0, 1);
        checker.recordLogStart(1, 1);

        assertViolations();
    }

    @Test
    void acknowledgedPlainRecordMustBeVisible() {
        writeRecord(checker.beginPlainWrite(), 0, 0);

        assertViolations(ViolationKind.LOST_RECORD);
    }

    private ProducerInstance initializeProducer() {
        ProducerInstance instance = checker.createProducer(ID);
        checker.recordInitialization(instance);
        return instance;
    }

    /** The index of each record is its partition. */
    private Transaction writeBothPartitions(long offset) {
        Transaction transaction = checker.beginTransaction(producer);
        writeRecord(transaction, 0, offset);
        writeRecord(transaction, 1, offset);
        return transaction;
    }

    private void writeRecord(Transaction transaction, int partition, long offset) {
        checker.recordAcknowledgment(transaction, checker.recordSend(transaction, partition, KEY), offset);
    }

    private void commitTransaction(Transaction transaction) {
        checker.recordCommitRequest(transaction);
        checker.recordCommit(transaction);
    }

    private void commitAndRead(Transaction transaction, long offset) {
        commitTransaction(transaction);
        readRecord(transaction, 0, 0, offset);
        readRecord(transaction, 1, 1, offset);
    }

    private void readRecord(Transaction transaction, int recordIndex, int partition, long offset) {
        checker.recordRead("reader", partition, offset, transaction.getId(), recordIndex);
    }

    private void fetchGroupOffset(long offset) {
        checker.checkGroupOffset(ID, checker.getMinGroupOffset(ID), offset);
    }

    private void assertViolationIf(boolean isExpected, ViolationKind kind) {
        assertViolations(isExpected ? new ViolationKind[] {kind} : new ViolationKind[0]);
    }

    private void assertViolations(ViolationKind... expectedKinds) {
        checker.checkCompleteHistory();
        assertThat(violations.getCounts().keySet()).containsExactlyInAnyOrder(expectedKinds);
    }
}
