package io.runflat.kafka.transaction;

import io.runflat.common.PartitionId;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.TransactionCoordinators;
import io.runflat.groups.model.ProducerEpoch;
import io.runflat.groups.model.TransactionResult;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.group.GroupErrors;
import io.runflat.kafka.group.ResolvedTopic;
import io.runflat.kafka.protocol.ResponseElements;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Shards;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnTopicResult;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** The requests of transactional producers to their coordinator, and those of {@link TransactionAdminApis}. */
public final class TransactionApis implements ApiFamily {
    private static final int FIRST_FENCED_INIT_VERSION = 4;
    private static final int FIRST_FENCED_VERSION = 2;
    private static final int FIRST_EPOCH_BUMP_VERSION = 5;

    /** The default request timeout of clients. */
    private static final long MAX_CONFIRMATION_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final TransactionCoordinators coordinators;
    private final Shards shards;
    private final EmptyTransactionErrors emptyTransactionErrors = new EmptyTransactionErrors();

    public TransactionApis(TransactionCoordinators coordinators, Shards shards) {
        this.coordinators = coordinators;
        this.shards = shards;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerVariant(
                ApiKeys.INIT_PRODUCER_ID,
                InitProducerIdRequestData.class,
                request -> request.transactionalId() != null,
                AccessRule.requireTransactionalIdWrite(InitProducerIdRequestData::transactionalId),
                this::initProducer);
        // Only Kafka's brokers send later versions.
        registry.registerApi(
                ApiKeys.ADD_PARTITIONS_TO_TXN,
                0,
                3,
                AddPartitionsToTxnRequestData.class,
                AccessRule.checkInHandler(),
                this::addPartitions);
        registry.registerApi(
                ApiKeys.ADD_OFFSETS_TO_TXN,
                0,
                4,
                AddOffsetsToTxnRequestData.class,
                AccessRule.requireTransactionalIdWrite(AddOffsetsToTxnRequestData::transactionalId),
                AccessRule.requireGroupOperation(AclOperation.READ, AddOffsetsToTxnRequestData::groupId)
                        .guardHandler(this::addOffsets));
        registry.registerApi(
                ApiKeys.END_TXN,
                0,
                5,
                EndTxnRequestData.class,
                AccessRule.requireTransactionalIdWrite(EndTxnRequestData::transactionalId),
                this::endTransaction);
        new TransactionAdminApis(coordinators, shards).registerHandlers(registry);
    }

    private void initProducer(InitProducerIdRequestData request, RequestContext context) {
        if (request.transactionalId().isEmpty() || (request.producerId() < 0) != (request.producerEpoch() < 0)) {
            context.sendResponse(new InitProducerIdResponseData()
                    .setErrorCode(Errors.INVALID_REQUEST.code())
                    .setProducerEpoch(ProducerEpoch.NONE.epoch()));
            return;
        }
        coordinators.initProducer(
                request.transactionalId(),
                request.producerId() < 0
                        ? ProducerEpoch.NONE
                        : new ProducerEpoch(request.producerId(), request.producerEpoch()),
                request.transactionTimeoutMs(),
                context.getOrigin(),
                result -> sendResult(
                        context,
                        result.error(),
                        FIRST_FENCED_INIT_VERSION,
                        0,
                        error -> new InitProducerIdResponseData()
                                .setErrorCode(error.code())
                                .setProducerId(result.producer().producerId())
                                .setProducerEpoch(result.producer().epoch())));
    }

    private void addPartitions(AddPartitionsToTxnRequestData request, RequestContext context) {
        ClusterImage image = shards.getImage();
        Permissions permissions = context.getPermissions();
        // The codec's own rejection would hash the client's keys.
        if (!permissions.isAllowedOnTransactionalId(AclOperation.WRITE, request.v3AndBelowTransactionalId())) {
            Errors denial = Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
            context.sendResponse(createAddResponse(
                    request,
                    Collections.nCopies(request.v3AndBelowTopics().size(), new ResolvedTopic(null, denial)),
                    denial));
            return;
        }
        Set<PartitionId> partitionIds = new LinkedHashSet<>();
        List<ResolvedTopic> topics = new ArrayList<>();
        boolean isValid = true;
        for (var topic : request.v3AndBelowTopics()) {
            ResolvedTopic resolved = topic.name().equals(TopicInfo.OFFSETS_TOPIC_NAME)
                    ? new ResolvedTopic(null, Errors.TOPIC_AUTHORIZATION_FAILED)
                    : ResolvedTopic.resolveTopic(image, permissions, AclOperation.WRITE, topic.name(), Uuid.ZERO_UUID);
            topics.add(resolved);
            for (int index : topic.partitions()) {
                PartitionId partitionId = resolved.findPartitionId(index);
                if (partitionId == null) {
                    isValid = false;
                } else {
                    partitionIds.add(partitionId);
                }
            }
        }
        if (!isValid) {
            context.sendResponse(createAddResponse(request, topics, Errors.OPERATION_NOT_ATTEMPTED));
            return;
        }
        coordinators.addPartitions(
                request.v3AndBelowTransactionalId(),
                new ProducerEpoch(request.v3AndBelowProducerId(), request.v3AndBelowProducerEpoch()),
                List.copyOf(partitionIds),
                context.getOrigin(),
                result -> sendResult(
                        context,
                        result,
                        FIRST_FENCED_VERSION,
                        partitionIds.size(),
                        error -> createAddResponse(request, topics, error)));
    }

    /** @param topics parallel to those of {@code request} */
    private static ApiMessage createAddResponse(
            AddPartitionsToTxnRequestData request, List<ResolvedTopic> topics, Errors error) {
        AddPartitionsToTxnResponseData response = new AddPartitionsToTxnResponseData();
        Iterator<ResolvedTopic> resolvedTopics = topics.iterator();
        for (var topic : request.v3AndBelowTopics()) {
            ResolvedTopic resolved = resolvedTopics.next();
            AddPartitionsToTxnTopicResult result =
                    ResponseElements.createAddPartitionsToTxnTopicResult().setName(topic.name());
            for (int index : new LinkedHashSet<>(topic.partitions())) {
                Errors partitionError = resolved.findPartitionId(index) == null ? resolved.missingError() : error;
                result.resultsByPartition()
                        .add(ResponseElements.createAddPartitionsToTxnPartitionResult()
                                .setPartitionIndex(index)
                                .setPartitionErrorCode(partitionError.code()));
            }
            response.resultsByTopicV3AndBelow().add(result);
        }
        return response;
    }

    private void addOffsets(AddOffsetsToTxnRequestData request, RequestContext context) {
        coordinators.addGroup(
                request.transactionalId(),
                new ProducerEpoch(request.producerId(), request.producerEpoch()),
                request.groupId(),
                context.getOrigin(),
                result -> sendResult(
                        context,
                        result,
                        FIRST_FENCED_VERSION,
                        0,
                        error -> new AddOffsetsToTxnResponseData().setErrorCode(error.code())));
    }

    private void endTransaction(EndTxnRequestData request, RequestContext context) {
        RequestOrigin origin = context.getOrigin();
        submitEnd(request, context, origin, result -> {
            if (result.error() == CoordinatorError.NETWORK_EXCEPTION
                    && !context.getClientSoftware().repeatsTransactionRequests()) {
                context.getLoop().execute(() -> repeatEndOnceConfirmed(request, context, origin));
            } else {
                sendEndResult(context, result);
            }
        });
    }

    /**
     * For an EndTxn that may be older than the ongoing transaction, from a client that a close could fail for good. If
     * that client still waits for the response, it has started no later transaction.
     */
    private void repeatEndOnceConfirmed(EndTxnRequestData request, RequestContext context, RequestOrigin origin) {
        long nowNanos = context.getLoop().getClock().getMonotonicNanos();
        if (origin.confirmClient(nowNanos)) {
            submitEnd(
                    request,
                    context,
                    origin.raiseMinSendTime(origin.arrival().earliestNanos()),
                    result -> sendEndResult(context, result));
        } else if (origin.isConnected().getAsBoolean() && nowNanos - origin.readTimeNanos() < MAX_CONFIRMATION_NANOS) {
            context.getLoop()
                    .scheduleMs(
                            RequestOrigin.CONFIRMATION_POLL_MS, () -> repeatEndOnceConfirmed(request, context, origin));
        } else {
            sendEndResult(context, TransactionResult.createFailure(CoordinatorError.NETWORK_EXCEPTION));
        }
    }

    private void submitEnd(
            EndTxnRequestData request,
            RequestContext context,
            RequestOrigin origin,
            Consumer<TransactionResult> callback) {
        boolean raisesEpoch = context.getVersion() >= FIRST_EPOCH_BUMP_VERSION;
        coordinators.endTransaction(
                request.transactionalId(),
                new ProducerEpoch(request.producerId(), request.producerEpoch()),
                request.committed(),
                raisesEpoch,
                origin,
                result -> callback.accept(
                        result.error() == CoordinatorError.INVALID_TXN_STATE
                                ? TransactionResult.createFailure(emptyTransactionErrors.selectError(
                                        request, raisesEpoch, context.getClientSoftware()))
                                : result));
    }

    private static void sendEndResult(RequestContext context, TransactionResult result) {
        sendResult(
                context,
                result.error(),
                FIRST_FENCED_VERSION,
                0,
                error -> new EndTxnResponseData()
                        .setErrorCode(error.code())
                        .setProducerId(result.producer().producerId())
                        .setProducerEpoch(result.producer().epoch()));
    }

    /** @param firstFencedVersion the API's first version that has {@code PRODUCER_FENCED} */
    private static void sendResult(
            RequestContext context,
            CoordinatorError result,
            int firstFencedVersion,
            int itemCount,
            Function<Errors, ApiMessage> createResponse) {
        if (result == CoordinatorError.NETWORK_EXCEPTION) {
            context.closeConnection("the request may belong to an earlier transaction, so the client must repeat it");
            return;
        }
        Errors error = result == CoordinatorError.PRODUCER_FENCED && context.getVersion() < firstFencedVersion
                ? Errors.INVALID_PRODUCER_EPOCH
                : Errors.forCode(GroupErrors.toErrorCode(result));
        context.buildResponse(itemCount, () -> createResponse.apply(error));
    }
}
