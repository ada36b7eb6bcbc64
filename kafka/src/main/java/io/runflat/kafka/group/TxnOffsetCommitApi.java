package io.runflat.kafka.group;

import io.runflat.common.PartitionId;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.GroupCoordinators;
import io.runflat.groups.model.CommitRequest;
import io.runflat.groups.model.CommittedOffset;
import io.runflat.groups.model.ItemErrors;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.ProducerEpoch;
import io.runflat.groups.model.TransactionalCommitRequest;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.api.RequestContext;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Shards;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponsePartition;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** TxnOffsetCommit. A request and its response resolve topics in the same image. */
final class TxnOffsetCommitApi implements ApiFamily {
    private static final int FIRST_ABORTABLE_VERSION = 4;
    private static final int FIRST_ADDING_VERSION = 5;
    private static final int FIRST_MEMBER_EPOCH_VERSION = 6;
    private static final long RETRY_DELAY_MS = 100;

    /** Below the default {@code request_timeout_ms} of kafka-python. */
    private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(20);

    private final GroupCoordinators coordinators;
    private final Shards shards;

    TxnOffsetCommitApi(GroupCoordinators coordinators, Shards shards) {
        this.coordinators = coordinators;
        this.shards = shards;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.TXN_OFFSET_COMMIT,
                0,
                6,
                TxnOffsetCommitRequestData.class,
                AccessRule.requireTransactionalIdWrite(TxnOffsetCommitRequestData::transactionalId),
                AccessRule.requireGroupOperation(AclOperation.READ, TxnOffsetCommitRequestData::groupId)
                        .guardHandler(this::commitOffsets));
    }

    private void commitOffsets(TxnOffsetCommitRequestData request, RequestContext context) {
        ClusterImage image = shards.getImage();
        Permissions permissions = context.getPermissions();
        List<ResolvedTopic> topics = new ArrayList<>();
        SortedMap<PartitionId, CommittedOffset> offsets = new TreeMap<>();
        for (var topic : request.topics()) {
            ResolvedTopic resolved =
                    ResolvedTopic.resolveTopic(image, permissions, AclOperation.READ, topic.name(), topic.topicId());
            topics.add(resolved);
            for (var partition : topic.partitions()) {
                PartitionId partitionId = resolved.findPartitionId(partition.partitionIndex());
                if (partitionId != null) {
                    offsets.put(
                            partitionId,
                            resolved.createOffset(
                                    partition.committedOffset(),
                                    partition.committedLeaderEpoch(),
                                    partition.committedMetadata()));
                }
            }
        }
        TransactionalCommitRequest commit = new TransactionalCommitRequest(
                request.transactionalId(),
                new ProducerEpoch(request.producerId(), request.producerEpoch()),
                context.getVersion() >= FIRST_ADDING_VERSION,
                context.getClientSoftware().repeatsTransactionRequests(),
                new CommitRequest(
                        request.groupId(),
                        new MemberIdentity(request.memberId(), request.groupInstanceId()),
                        request.generationIdOrMemberEpoch(),
                        /* retentionMs= */ -1,
                        offsets));
        submitCommit(
                commit,
                context,
                errors -> context.buildResponse(
                        offsets.size(), () -> createResponse(request, context.getVersion(), topics, errors)));
    }

    private void submitCommit(
            TransactionalCommitRequest commit, RequestContext context, Consumer<ItemErrors<PartitionId>> respond) {
        coordinators.getTransactions().commitOffsets(commit, context.getOrigin(), errors -> {
            if (errors.error() == CoordinatorError.NETWORK_EXCEPTION) {
                context.closeConnection(
                        "the offsets may belong to an earlier transaction, so the client must repeat them");
            } else if (!context.getClientSoftware().handlesTxnOffsetCommitErrors() && isRetriable(errors.error())) {
                context.getLoop()
                        .execute(() -> context.getLoop()
                                .scheduleMs(
                                        RETRY_DELAY_MS, () -> retryCommit(commit, context, errors.error(), respond)));
            } else {
                respond.accept(errors);
            }
        });
    }

    /**
     * Retries in place of a client that cannot. After a close it does repeat the request, if another broker
     * coordinates. The delay lets the broker that it asks learn of the move.
     */
    private void retryCommit(
            TransactionalCommitRequest commit,
            RequestContext context,
            CoordinatorError error,
            Consumer<ItemErrors<PartitionId>> respond) {
        RequestOrigin origin = context.getOrigin();
        if (error == CoordinatorError.NOT_COORDINATOR
                || !origin.isConnected().getAsBoolean()
                || context.getLoop().getClock().getMonotonicNanos() - origin.readTimeNanos() > MAX_RETRY_NANOS) {
            context.closeConnection(
                    "the client cannot handle " + error + " in TxnOffsetCommit, so it must repeat the request");
        } else {
            submitCommit(commit, context, respond);
        }
    }

    private static boolean isRetriable(CoordinatorError error) {
        return Errors.forCode(GroupErrors.toErrorCode(error)).exception() instanceof RetriableException;
    }

    /** @param topics parallel to those of {@code request} */
    private static TxnOffsetCommitResponseData createResponse(
            TxnOffsetCommitRequestData request,
            short version,
            List<ResolvedTopic> topics,
            ItemErrors<PartitionId> errors) {
        TxnOffsetCommitResponseData response = new TxnOffsetCommitResponseData();
        Iterator<ResolvedTopic> resolvedTopics = topics.iterator();
        for (var topic : request.topics()) {
            ResolvedTopic resolved = resolvedTopics.next();
            response.topics()
                    .add(new TxnOffsetCommitResponseTopic()
                            .setName(topic.name())
                            .setTopicId(topic.topicId())
                            .setPartitions(topic.partitions().stream()
                                    .map(partition -> new TxnOffsetCommitResponsePartition()
                                            .setPartitionIndex(partition.partitionIndex())
                                            .setErrorCode(adaptError(
                                                    resolved.getErrorCode(partition.partitionIndex(), errors),
                                                    version)))
                                    .toList()));
        }
        return response;
    }

    /** Clients treat an error that their version does not know as fatal. */
    private static short adaptError(short errorCode, short version) {
        Errors error = Errors.forCode(errorCode);
        return (switch (error) {
                    case PRODUCER_FENCED -> Errors.INVALID_PRODUCER_EPOCH;
                    case TRANSACTION_ABORTABLE -> version < FIRST_ABORTABLE_VERSION ? Errors.INVALID_TXN_STATE : error;
                    case STALE_MEMBER_EPOCH -> version < FIRST_MEMBER_EPOCH_VERSION ? Errors.ILLEGAL_GENERATION : error;
                    default -> error;
                })
                .code();
    }
}
