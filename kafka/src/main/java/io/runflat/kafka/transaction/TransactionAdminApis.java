package io.runflat.kafka.transaction;

import io.runflat.common.PartitionId;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.TransactionCoordinators;
import io.runflat.groups.assignment.TopicPatterns;
import io.runflat.groups.model.TransactionListing;
import io.runflat.groups.model.TransactionState;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.group.GroupErrors;
import io.runflat.kafka.group.MultiGroupRequest;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Shards;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TopicData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** DescribeTransactions and ListTransactions. */
final class TransactionAdminApis implements ApiFamily {
    /** Kafka's states, two of which never occur here. */
    private static final Set<String> STATE_NAMES = Stream.concat(
                    Arrays.stream(TransactionState.values()).map(TransactionState::getProtocolName),
                    Stream.of("PrepareEpochFence", "Dead"))
            .collect(Collectors.toUnmodifiableSet());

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
        indexesByTopic.forEach((name, indexes) ->
                description.topics().add(new TopicData().setTopic(name).setPartitions(indexes)));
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
        Predicate<String> matchesPattern = pattern.isEmpty() ? _ -> true : TopicPatterns.compileFilter(pattern);
        coordinators.listTransactions(listing -> context.runOnWorker(() -> {
            List<TransactionListing.Entry> entries = listing.entries().stream()
                    .filter(createFilter(request, context))
                    .filter(entry -> matchesPattern.test(entry.transactionalId()))
                    .toList();
            // The admin client retries only this error.
            boolean isComplete = listing.error() == CoordinatorError.NONE
                    && context.tryReserveHeap((long) entries.size() * RequestContext.ITEM_HEAP_BYTES);
            context.sendResponse(
                    isComplete
                            ? createListResponse(request, entries)
                            : new ListTransactionsResponseData()
                                    .setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code()));
        }));
    }

    private static Predicate<TransactionListing.Entry> createFilter(
            ListTransactionsRequestData request, RequestContext context) {
        Set<String> states = new HashSet<>(request.stateFilters());
        Set<Long> producerIds = new HashSet<>(request.producerIdFilters());
        Permissions permissions = context.getPermissions();
        long nowMs = context.getLoop().getClock().getWallClockMs();
        return entry -> (states.isEmpty() || states.contains(entry.state().getProtocolName()))
                && (producerIds.isEmpty()
                        || producerIds.contains(entry.producer().producerId()))
                && (request.durationFilter() < 0
                        || (entry.startWallClockMs() >= 0
                                && nowMs - entry.startWallClockMs() > request.durationFilter()))
                && permissions.hasTransactionalIdOperation(AclOperation.DESCRIBE, entry.transactionalId());
    }

    private static ListTransactionsResponseData createListResponse(
            ListTransactionsRequestData request, List<TransactionListing.Entry> entries) {
        return new ListTransactionsResponseData()
                .setUnknownStateFilters(request.stateFilters().stream()
                        .filter(name -> !STATE_NAMES.contains(name))
                        .toList())
                .setTransactionStates(entries.stream()
                        .map(entry -> new ListTransactionsResponseData.TransactionState()
                                .setTransactionalId(entry.transactionalId())
                                .setProducerId(entry.producer().producerId())
                                .setTransactionState(entry.state().getProtocolName()))
                        .toList());
    }
}
