package io.runflat.kafka.admin;

import io.runflat.common.TopicId;
import io.runflat.control.protocol.CreatePartitionsRequest;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.control.protocol.DeleteTopicsRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.config.KafkaServerConfig;
import io.runflat.kafka.protocol.ResponseElements;
import io.runflat.kafka.protocol.TopicReference;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicDefaults;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.TopicSetting;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Shards;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsAssignment;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicConfigs;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** CreateTopics, DeleteTopics and CreatePartitions. */
public final class TopicApis implements ApiFamily {
    private static final long IMAGE_POLL_INTERVAL_MS = 5;
    private static final int MAX_IMAGE_POLL_COUNT = 400;

    private final TopicDefaults defaults;
    private final boolean isDeletionEnabled;
    private final Shards shards;
    private final ControllerChannel controller;

    public TopicApis(KafkaServerConfig config, Shards shards, ControllerChannel controller) {
        this.defaults = config.topicDefaults();
        this.isDeletionEnabled = config.isTopicDeletionEnabled();
        this.shards = shards;
        this.controller = controller;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.CREATE_TOPICS,
                2,
                7,
                CreateTopicsRequestData.class,
                AccessRule.checkInHandler(),
                this::createTopics);
        registry.registerApi(
                ApiKeys.DELETE_TOPICS,
                1,
                6,
                DeleteTopicsRequestData.class,
                AccessRule.checkInHandler(),
                this::deleteTopics);
        registry.registerApi(
                ApiKeys.CREATE_PARTITIONS,
                0,
                3,
                CreatePartitionsRequestData.class,
                AccessRule.checkInHandler(),
                this::createPartitions);
    }

    private void createTopics(CreateTopicsRequestData request, RequestContext context) {
        CreateTopicsResponseData response = new CreateTopicsResponseData()
                .setTopics(new CreateTopicsResponseData.CreatableTopicResultCollection(
                        request.topics().size()));
        List<TopicId> createdIds = new ArrayList<>();
        var batch = new ControllerBatch<CreateTopicsRequest.Topic, CreateTopicsRequest.Result>(
                controller, context, request.timeoutMs());
        for (CreatableTopic topic : request.topics()) {
            CreatableTopicResult result =
                    ResponseElements.createCreatableTopicResult().setName(topic.name());
            response.topics().add(result);
            ErrorSink errors = (code, message) -> result.setErrorCode(code).setErrorMessage(message);
            if (!context.getPermissions().isCreationAllowed(topic.name())) {
                errors.setTopicRejection();
                continue;
            }
            CreateTopicsRequest.Topic element = convertTopic(topic, errors);
            if (element != null) {
                long weight =
                        Math.max(element.partitionCount(), element.assignments().size())
                                + element.settings().values().stream()
                                                .mapToLong(String::length)
                                                .sum()
                                        / ControllerBatch.CHARACTERS_PER_WEIGHT;
                batch.addElement(element, weight, outcome -> {
                    errors.setOutcome(outcome.outcome());
                    CreateTopicsRequest.CreatedTopic created = outcome.topic();
                    if (created != null) {
                        describeCreatedTopic(created, result, context.getPermissions());
                        createdIds.add(created.topicId());
                    }
                });
            }
        }
        Predicate<ClusterImage> applied = image -> request.validateOnly()
                || createdIds.stream().allMatch(id -> image.topics().containsKey(id));
        batch.sendRequest(
                topics -> new CreateTopicsRequest(topics, defaults, request.validateOnly()),
                CreateTopicsRequest.Response::results,
                () -> respondWhenApplied(applied, response, context, MAX_IMAGE_POLL_COUNT));
    }

    private void deleteTopics(DeleteTopicsRequestData request, RequestContext context) {
        DeleteTopicsResponseData response = new DeleteTopicsResponseData()
                .setResponses(new DeleteTopicsResponseData.DeletableTopicResultCollection(
                        request.topics().size() + request.topicNames().size()));
        List<TopicId> deletedIds = new ArrayList<>();
        var batch = new ControllerBatch<TopicId, Outcome>(controller, context, request.timeoutMs());
        List<DeleteTopicState> targets = new ArrayList<>(request.topics());
        request.topicNames().forEach(name -> targets.add(new DeleteTopicState().setName(name)));
        for (DeleteTopicState target : targets) {
            DeletableTopicResult result = ResponseElements.createDeletableTopicResult()
                    .setName(target.name())
                    .setTopicId(target.topicId());
            ErrorSink errors = (code, message) -> result.setErrorCode(code).setErrorMessage(message);
            TopicReference reference =
                    new TopicReference(Objects.requireNonNullElse(target.name(), ""), target.topicId());
            TopicInfo topic = reference.findListedTopic(shards.getImage());
            if ((target.name() == null) == target.topicId().equals(Uuid.ZERO_UUID)) {
                errors.setError(Errors.INVALID_REQUEST, "Exactly one of the topic name and the topic ID must be set");
            } else if (!context.getPermissions().isAllowedOnTopic(AclOperation.DELETE, reference, topic)) {
                errors.setTopicRejection();
            } else if (topic == null) {
                errors.setError(reference.getMissingError(null), null);
            } else if (topic.name().equals(TopicInfo.OFFSETS_TOPIC_NAME)) {
                errors.setInternalTopic();
            } else if (!isDeletionEnabled) {
                errors.setError(
                        Errors.TOPIC_DELETION_DISABLED,
                        "Cannot delete topic " + topic.name() + ": this broker has delete.topic.enable=false");
            } else {
                result.setName(topic.name()).setTopicId(TopicReference.convertToUuid(topic.id()));
                batch.addElement(topic.id(), topic.partitions().size(), outcome -> {
                    errors.setOutcome(outcome);
                    if (outcome.isSuccess()) {
                        deletedIds.add(topic.id());
                    } else if (result.errorCode() == Errors.UNKNOWN_TOPIC_ID.code()) {
                        errors.setError(reference.getMissingError(null), null);
                    }
                });
            }
            response.responses().add(result);
        }
        Predicate<ClusterImage> applied = image -> deletedIds.stream()
                .allMatch(
                        id -> new TopicReference("", TopicReference.convertToUuid(id)).findListedTopic(image) == null);
        batch.sendRequest(
                DeleteTopicsRequest::new,
                Outcome.Response::outcomes,
                () -> respondWhenApplied(applied, response, context, MAX_IMAGE_POLL_COUNT));
    }

    private void createPartitions(CreatePartitionsRequestData request, RequestContext context) {
        CreatePartitionsResponseData response = new CreatePartitionsResponseData();
        var batch =
                new ControllerBatch<CreatePartitionsRequest.Topic, Outcome>(controller, context, request.timeoutMs());
        for (CreatePartitionsTopic target : request.topics()) {
            CreatePartitionsTopicResult result = new CreatePartitionsTopicResult().setName(target.name());
            response.results().add(result);
            ErrorSink errors = (code, message) -> result.setErrorCode(code).setErrorMessage(message);
            TopicInfo topic = shards.getImage().topicsByName().get(target.name());
            if (!context.getPermissions().isAllowedOnTopic(AclOperation.ALTER, target.name())) {
                errors.setTopicRejection();
            } else if (topic == null) {
                errors.setUnknownTopic(target.name(), shards.getImage());
            } else if (topic.name().equals(TopicInfo.OFFSETS_TOPIC_NAME)) {
                errors.setInternalTopic();
            } else {
                List<List<Integer>> assignments = target.assignments() == null
                        ? List.of()
                        : target.assignments().stream()
                                .map(CreatePartitionsAssignment::brokerIds)
                                .toList();
                batch.addElement(
                        new CreatePartitionsRequest.Topic(topic.id(), target.count(), assignments),
                        target.count(),
                        errors::setOutcome);
            }
        }
        batch.sendRequest(
                topics -> new CreatePartitionsRequest(topics, request.validateOnly()),
                Outcome.Response::outcomes,
                () -> context.sendResponse(response));
    }

    /**
     * The controller answers once every unfenced broker has applied the change, so only a fenced broker waits here. The
     * wait is bounded, since a concurrent change may keep {@code applied} false.
     */
    private void respondWhenApplied(
            Predicate<ClusterImage> applied, ApiMessage response, RequestContext context, int remainingPollCount) {
        if (remainingPollCount == 0 || applied.test(shards.getImage())) {
            context.sendResponse(response);
        } else {
            context.getLoop()
                    .scheduleMs(
                            IMAGE_POLL_INTERVAL_MS,
                            () -> respondWhenApplied(applied, response, context, remainingPollCount - 1));
        }
    }

    /** Returns null after reporting an error. */
    private static CreateTopicsRequest.@Nullable Topic convertTopic(CreatableTopic topic, ErrorSink errors) {
        if (topic.name().equals(TopicInfo.OFFSETS_TOPIC_NAME)) {
            errors.setInternalTopic();
            return null;
        }
        Map<String, String> settings = new TreeMap<>();
        for (CreatableTopicConfig setting : topic.configs()) {
            if (setting.value() == null) {
                errors.setError(Errors.INVALID_CONFIG, "Topic setting " + setting.name() + " has a null value");
                return null;
            }
            settings.put(setting.name(), setting.value());
        }
        List<CreatableReplicaAssignment> sorted = new ArrayList<>(topic.assignments());
        sorted.sort(Comparator.comparingInt(CreatableReplicaAssignment::partitionIndex));
        List<List<Integer>> assignments = new ArrayList<>();
        for (CreatableReplicaAssignment assignment : sorted) {
            if (assignment.partitionIndex() != assignments.size()) {
                errors.setError(
                        Errors.INVALID_REPLICA_ASSIGNMENT,
                        "Expected partition " + assignments.size() + " but got " + assignment.partitionIndex());
                return null;
            }
            assignments.add(assignment.brokerIds());
        }
        return new CreateTopicsRequest.Topic(
                topic.name(), topic.numPartitions(), topic.replicationFactor(), assignments, settings);
    }

    private void describeCreatedTopic(
            CreateTopicsRequest.CreatedTopic topic, CreatableTopicResult result, Permissions permissions) {
        result.setTopicId(TopicReference.convertToUuid(topic.topicId()));
        if (!permissions.hasTopicOperation(AclOperation.DESCRIBE_CONFIGS, result.name())) {
            result.setTopicConfigErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
            return;
        }
        result.setNumPartitions(topic.partitionCount()).setReplicationFactor((short) topic.replicationFactor());
        Map<String, String> dynamicDefaults = shards.getImage().overrides().getTopicDefaults();
        for (TopicSetting setting : TopicSetting.values()) {
            result.configs()
                    .add(new CreatableTopicConfigs()
                            .setName(setting.getName())
                            .setValue(topic.config().getValue(setting))
                            .setConfigSource(DescribeConfigsApi.getSource(topic.config(), setting, dynamicDefaults)));
        }
    }
}
