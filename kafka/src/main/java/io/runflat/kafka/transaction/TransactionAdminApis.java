package io.runflat.kafka.transaction;

import io.runflat.common.PartitionId;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.TransactionCoordinators;
import io.runflat.groups.assignment.TopicPatterns;
import io.runflat.groups.model.TransactionListing;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.group.GroupErrors;
import io.runflat.kafka.group.MultiGroupRequest;
import io.runflat.kafka.protocol.ResponseElements;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** DescribeTransactions and ListTransactions. */
final class TransactionAdminApis implements ApiFamily {
    private final TransactionCoordinators coordinators;
    private final Shards shards;

    TransactionAdminApis(TransactionCoordinators coordinators, Shards shards) {
        this.coordinators = coordinators;
        this.shards = shards;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.DESCRIBE_TRANSACTIONS,
                0,
                0,
                DescribeTransactionsRequestData.class,
                AccessRule.checkInHandler(),
                this::describeTransactions);
        registry.registerApi(
                ApiKeys.LIST_TRANSACTIONS,
                0,
                2,
                ListTransactionsRequestData.class,
                AccessRule.checkInHandler(),
                this::listTransactions);
    }

    private void describeTransactions(DescribeTransactionsRequestData request, RequestContext context) {
        MultiGroupRequest.serveGroups(
                context,
                request.transactionalIds(),
                new MultiGroupRequest.Call<TransactionListing>(
                        (permissions, id) -> permissions.isAllowedOnTransactionalId(AclOperation.DESCRIBE, id),
                        CoordinatorError.TRANSACTIONAL_ID_AUTHORIZATION_FAILED,
                        (id, callback) -> coordinators.describeTransaction(id, callback),
                        TransactionAdminApis::countItems,
                        TransactionListing::createFailure),
                results -> {
                    DescribeTransactionsResponseData response = new DescribeTransactionsResponseData();
                    results.forEach((id, result) -> response.transactionStates()
                            .add(convertDescription(result, context.getPermissions())
                                    .setTransactionalId(id)));
                    return response;
                });
    }

    private static int countItems(TransactionListing listing) {
        return listing.entries().stream()
                .mapToInt(entry -> 1 + entry.participants().size())
                .sum();
    }

    private DescribeTransactionsResponseData.TransactionState convertDescription(
            TransactionListing result, Permissions permissions) {
        var description = new DescribeTransactionsResponseData.TransactionState()
                .setErrorCode(GroupErrors.toErrorCode(result.error()));
        if (result.error() != CoordinatorError.NONE) {
            return description;
        }
        TransactionListing.Entry entry = result.entries().getFirst();
        ClusterImage image = shards.getImage();
        Map<String, List<Integer>> indexesByTopic = new TreeMap<>();
        for (PartitionId partitionId : entry.participants()) {
            TopicInfo topic = image.topics().get(partitionId.topicId());
            if (topic != null && permissions.hasTopicOperation(AclOperation.DESCRIBE, topic.name())) {
                indexesByTopic
                        .computeIfAbsent(topic.name(), _ -> new ArrayList<>())
                        .add(partitionId.index());
            }
        }
        indexesByTopic.forEach((name, indexes) -> description
                .topics()
                .add(ResponseElements.createTransactionTopic().setTopic(name).setPartitions(indexes)));
        return description
                .setTransactionState(entry.state().getProtocolName())
                .setTransactionTimeoutMs(entry.timeoutMs())
                .setTransactionStartTimeMs(entry.startWallClockMs())
                .setProducerId(entry.producer().producerId())
                .setProducerEpoch(entry.producer().epoch());
    }

    private void listTransactions(ListTransactionsRequestData request, RequestContext context) {
        String pattern = Objects.requireNonNullElse(request.transactionalIdPattern(), "");
        if (TopicPatterns.findError(pattern) != null) {
            context.sendResponse(
                    new ListTransactionsResponseData().setErrorCode(Errors.INVALID_REGULAR_EXPRESSION.code()));
            return;
        }
        new ListTransactionsOperation(coordinators, request, pattern, context).startListing();
    }
}
