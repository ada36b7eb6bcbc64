package io.runflat.groups;

import static io.runflat.groups.GroupCluster.startCall;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.CommitRequest;
import io.runflat.groups.model.ItemErrors;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.ProducerEpoch;
import io.runflat.groups.model.TransactionListing;
import io.runflat.groups.model.TransactionResult;
import io.runflat.groups.model.TransactionState;
import io.runflat.groups.model.TransactionalCommitRequest;
import io.runflat.replication.transaction.TransactionRequest;
import io.runflat.replication.transaction.TransactionRequest.QueryTransaction;
import io.runflat.replication.transaction.TransactionRequest.RegisterParticipant;
import io.runflat.replication.transaction.TransactionResponse;
import io.runflat.replication.transaction.TransactionResponse.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A transactional client of the current coordinator, and the requests that its batches cause. */
final class TestProducer {
    static final String TRANSACTIONAL_ID = "payments";
    static final int TIMEOUT_MS = 60_000;

    ProducerEpoch epoch = ProducerEpoch.NONE;
    boolean isRepeatable = true;
    String transactionalId = TRANSACTIONAL_ID;
    int timeoutMs = TIMEOUT_MS;

    /** A new connection for each request if null. */
    RequestOrigin origin;

    private final GroupCluster cluster;
    private final boolean isV2;

    TestProducer(GroupCluster cluster, boolean isV2) {
        this.cluster = cluster;
        this.isV2 = isV2;
    }

    static TestProducer startProducer(GroupCluster cluster, boolean isV2) {
        TestProducer producer = new TestProducer(cluster, isV2);
        assertThat(producer.initProducer()).isEqualTo(CoordinatorError.NONE);
        return producer;
    }

    CompletableFuture<TransactionResult> startInit() {
        return startCall(
                callback -> getCoordinators().initProducer(transactionalId, epoch, timeoutMs, getOrigin(), callback));
    }

    CoordinatorError initProducer() {
        return adoptResult(cluster.awaitResult(startInit()));
    }

    CompletableFuture<CoordinatorError> startAddition(PartitionId... partitionIds) {
        return startCall(callback ->
                getCoordinators().addPartitions(transactionalId, epoch, List.of(partitionIds), getOrigin(), callback));
    }

    /** Adds the partitions as the client does in V1, or as their leaders do in V2. */
    void addPartitions(PartitionId... partitionIds) {
        if (isV2) {
            for (PartitionId partitionId : partitionIds) {
                assertThat(registerParticipant(partitionId, false).status()).isEqualTo(Status.REGISTERED);
            }
        } else {
            assertThat(cluster.awaitResult(startAddition(partitionIds))).isEqualTo(CoordinatorError.NONE);
        }
    }

    CompletableFuture<TransactionResponse> startRegistration(
            int brokerId, PartitionId partitionId, boolean acceptsGrant) {
        return startRequest(
                brokerId,
                new RegisterParticipant(
                        transactionalId, epoch.producerId(), epoch.epoch(), partitionId, isV2, acceptsGrant));
    }

    TransactionResponse registerParticipant(PartitionId partitionId, boolean acceptsGrant) {
        return cluster.awaitResult(startRegistration(cluster.log.getInfo().leader(), partitionId, acceptsGrant));
    }

    Status queryTransaction(int brokerId, ProducerEpoch producer, PartitionId partitionId) {
        return cluster.awaitResult(startRequest(
                        brokerId,
                        new QueryTransaction(producer.producerId(), producer.epoch(), partitionId, false, null)))
                .status();
    }

    TransactionResponse requestAbort(PartitionId partitionId, Long number) {
        return cluster.awaitResult(startRequest(
                cluster.log.getInfo().leader(),
                new QueryTransaction(epoch.producerId(), epoch.epoch(), partitionId, true, number)));
    }

    CompletableFuture<TransactionResult> startEnd(boolean isCommit) {
        return startCall(callback ->
                getCoordinators().endTransaction(transactionalId, epoch, isCommit, isV2, getOrigin(), callback));
    }

    CoordinatorError endTransaction(boolean isCommit) {
        TransactionResult result = cluster.awaitResult(startEnd(isCommit));
        return isV2 ? adoptResult(result) : result.error();
    }

    void commitTransaction(PartitionId... partitionIds) {
        addPartitions(partitionIds);
        assertThat(endTransaction(true)).isEqualTo(CoordinatorError.NONE);
    }

    CoordinatorError sendOffset(PartitionId partitionId, long offset) {
        return sendOffsets(GroupCluster.createCommit(MemberIdentity.NONE, -1, partitionId, offset));
    }

    CoordinatorError sendOffsets(CommitRequest commit) {
        if (!isV2) {
            addPartitions(new PartitionId(cluster.log.getTopic().id(), 0));
        }
        return cluster.awaitResult(startOffsetCommit(commit))
                .getError(commit.offsets().firstKey());
    }

    CompletableFuture<ItemErrors<PartitionId>> startOffsetCommit(CommitRequest commit) {
        return startCall(callback -> getCoordinators()
                .commitOffsets(
                        new TransactionalCommitRequest(transactionalId, epoch, isV2, isRepeatable, commit),
                        getOrigin(),
                        callback));
    }

    TransactionListing describeTransaction() {
        return cluster.runCall(callback -> getCoordinators().describeTransaction(transactionalId, callback));
    }

    TransactionState getState() {
        return describeTransaction().entries().getFirst().state();
    }

    private CompletableFuture<TransactionResponse> startRequest(int brokerId, TransactionRequest request) {
        return startCall(callback -> cluster.router.sendToBroker(brokerId, request, callback));
    }

    private CoordinatorError adoptResult(TransactionResult result) {
        if (result.error() == CoordinatorError.NONE) {
            epoch = result.producer();
        }
        return result.error();
    }

    private RequestOrigin getOrigin() {
        return origin == null ? cluster.createOrigin() : origin;
    }

    private TransactionCoordinators getCoordinators() {
        return cluster.getLeader().getTransactions();
    }
}
