package io.runflat.kafka.admin;

import io.runflat.control.protocol.AlterBrokerConfigsRequest;
import io.runflat.control.protocol.AlterGroupConfigsRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Change;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Operation;
import io.runflat.control.protocol.Outcome;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.RequestContext;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.TopicSetting;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** IncrementalAlterConfigs and AlterConfigs. The controller stores and validates all but log levels. */
public final class AlterConfigsApis implements ApiFamily {
    private static final List<Operation> OPERATIONS = List.of(Operation.values());

    private static final List<String> OFFSETS_TOPIC_SETTINGS = List.of(
            TopicSetting.MIN_INSYNC_REPLICAS.getName(),
            TopicSetting.LEADER_THROTTLED_REPLICAS.getName(),
            TopicSetting.FOLLOWER_THROTTLED_REPLICAS.getName());

    private record Alteration(byte resourceType, String resourceName, List<Change> changes, ErrorSink errors) {}

    private final Shards shards;
    private final ControllerChannel controller;
    private final BrokerLoggers loggers;

    public AlterConfigsApis(Shards shards, ControllerChannel controller, BrokerLoggers loggers) {
        this.loggers = loggers;
        this.shards = shards;
        this.controller = controller;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.ALTER_CONFIGS,
                0,
                2,
                AlterConfigsRequestData.class,
                AccessRule.checkInHandler(),
                this::replaceConfigs);
        registry.registerApi(
                ApiKeys.INCREMENTAL_ALTER_CONFIGS,
                0,
                1,
                IncrementalAlterConfigsRequestData.class,
                AccessRule.checkInHandler(),
                this::updateConfigs);
    }

    private void replaceConfigs(AlterConfigsRequestData request, RequestContext context) {
        AlterConfigsResponseData response = new AlterConfigsResponseData();
        List<Alteration> alterations = new ArrayList<>();
        for (var resource : request.resources()) {
            var result = new AlterConfigsResponseData.AlterConfigsResourceResponse()
                    .setResourceType(resource.resourceType())
                    .setResourceName(resource.resourceName());
            response.responses().add(result);
            List<Change> changes = resource.configs().stream()
                    .map(entry -> new Change(entry.name(), Operation.SET, entry.value()))
                    .toList();
            ErrorSink errors = (code, message) -> result.setErrorCode(code).setErrorMessage(message);
            alterations.add(new Alteration(resource.resourceType(), resource.resourceName(), changes, errors));
        }
        applyAlterations(alterations, true, request.validateOnly(), response, context);
    }

    private void updateConfigs(IncrementalAlterConfigsRequestData request, RequestContext context) {
        IncrementalAlterConfigsResponseData response = new IncrementalAlterConfigsResponseData();
        List<Alteration> alterations = new ArrayList<>();
        for (var resource : request.resources()) {
            var result = new IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse()
                    .setResourceType(resource.resourceType())
                    .setResourceName(resource.resourceName());
            response.responses().add(result);
            ErrorSink errors = (code, message) -> result.setErrorCode(code).setErrorMessage(message);
            if (resource.configs().stream()
                    .anyMatch(entry -> entry.configOperation() < 0 || entry.configOperation() >= OPERATIONS.size())) {
                errors.setError(Errors.INVALID_REQUEST, "The operation must be one of " + OPERATIONS);
                continue;
            }
            List<Change> changes = resource.configs().stream()
                    .map(entry -> new Change(entry.name(), OPERATIONS.get(entry.configOperation()), entry.value()))
                    .toList();
            alterations.add(new Alteration(resource.resourceType(), resource.resourceName(), changes, errors));
        }
        applyAlterations(alterations, false, request.validateOnly(), response, context);
    }

    private void applyAlterations(
            List<Alteration> alterations,
            boolean replaceAll,
            boolean validateOnly,
            ApiMessage response,
            RequestContext context) {
        var batch = new ControllerBatch<AlterTopicConfigsRequest.Topic, Outcome>(controller, context);
        var brokerBatch = new ControllerBatch<AlterBrokerConfigsRequest.Broker, Outcome>(controller, context);
        var groupBatch = new ControllerBatch<AlterGroupConfigsRequest.Group, Outcome>(controller, context);
        for (Alteration alteration : alterations) {
            ErrorSink errors = alteration.errors();
            ConfigResource.Type type = ConfigResource.Type.forId(alteration.resourceType());
            TopicInfo topic = shards.getImage().topicsByName().get(alteration.resourceName());
            if (type == ConfigResource.Type.TOPIC
                    && !context.getPermissions()
                            .isAllowedOnTopic(AclOperation.ALTER_CONFIGS, alteration.resourceName())) {
                errors.setTopicRejection();
            } else if ((type == ConfigResource.Type.BROKER || type == ConfigResource.Type.BROKER_LOGGER)
                    && !context.getPermissions().isAllowedOnCluster(AclOperation.ALTER_CONFIGS)) {
                errors.setError(Errors.CLUSTER_AUTHORIZATION_FAILED, null);
            } else if (type == ConfigResource.Type.BROKER) {
                addBrokerChanges(alteration, replaceAll, brokerBatch);
            } else if (type == ConfigResource.Type.BROKER_LOGGER && replaceAll) {
                errors.setError(Errors.INVALID_REQUEST, "Only IncrementalAlterConfigs changes a log level");
            } else if (type == ConfigResource.Type.BROKER_LOGGER) {
                errors.reportExceptions(() -> loggers.alterLoggers(
                        alteration.resourceName(),
                        alteration.changes(),
                        validateOnly,
                        Objects.requireNonNull(context.getOrigin().caller())));
            } else if (type == ConfigResource.Type.GROUP) {
                addGroupChanges(alteration, replaceAll, groupBatch, context);
            } else if (type != ConfigResource.Type.TOPIC) {
                errors.setError(Errors.INVALID_REQUEST, "Resource type " + type + " is not supported");
            } else if (topic == null) {
                errors.setUnknownTopic(alteration.resourceName(), shards.getImage());
            } else if (topic.name().equals(TopicInfo.OFFSETS_TOPIC_NAME)
                    && (replaceAll
                            || !alteration.changes().stream()
                                    .map(Change::name)
                                    .allMatch(OFFSETS_TOPIC_SETTINGS::contains))) {
                errors.setError(
                        Errors.INVALID_CONFIG,
                        "Only " + OFFSETS_TOPIC_SETTINGS + " of " + topic.name() + " can change");
            } else {
                batch.addElement(
                        new AlterTopicConfigsRequest.Topic(topic.id(), alteration.changes(), replaceAll),
                        topic.partitions().size()
                                + countCharacters(topic, alteration) / ControllerBatch.CHARACTERS_PER_WEIGHT,
                        errors::setOutcome);
            }
        }
        batch.sendRequest(
                topics -> new AlterTopicConfigsRequest(topics, validateOnly),
                Outcome.Response::outcomes,
                () -> brokerBatch.sendRequest(
                        brokers -> new AlterBrokerConfigsRequest(brokers, validateOnly),
                        Outcome.Response::outcomes,
                        () -> groupBatch.sendRequest(
                                groups -> new AlterGroupConfigsRequest(groups, validateOnly),
                                Outcome.Response::outcomes,
                                () -> context.sendResponse(response))));
    }

    private void addGroupChanges(
            Alteration alteration,
            boolean replaceAll,
            ControllerBatch<AlterGroupConfigsRequest.Group, Outcome> batch,
            RequestContext context) {
        if (!context.getPermissions().isAllowedOnGroup(AclOperation.ALTER_CONFIGS, alteration.resourceName())) {
            alteration.errors().setError(Errors.GROUP_AUTHORIZATION_FAILED, null);
        } else if (shards.getImage().clusterVersion() < ClusterVersion.CONSUMER_PROTOCOL) {
            alteration
                    .errors()
                    .setError(
                            Errors.INVALID_REQUEST,
                            "Group settings need cluster version " + ClusterVersion.CONSUMER_PROTOCOL);
        } else {
            batch.addElement(
                    new AlterGroupConfigsRequest.Group(alteration.resourceName(), alteration.changes(), replaceAll),
                    alteration.errors()::setOutcome);
        }
    }

    /** The controller parses the topic's current settings together with the changes. */
    private static long countCharacters(TopicInfo topic, Alteration alteration) {
        return Stream.concat(
                        topic.config().overrides().values().stream(),
                        alteration.changes().stream().map(change -> change.name() + change.value()))
                .mapToLong(String::length)
                .sum();
    }

    /** The empty resource name selects the default of all brokers. */
    private static void addBrokerChanges(
            Alteration alteration,
            boolean replaceAll,
            ControllerBatch<AlterBrokerConfigsRequest.Broker, Outcome> batch) {
        String name = alteration.resourceName();
        long brokerId = name.matches("\\d{1,10}") ? Long.parseLong(name) : Long.MAX_VALUE;
        if (!name.isEmpty() && brokerId > Integer.MAX_VALUE) {
            alteration.errors().setError(Errors.INVALID_REQUEST, "Expected a broker ID but got " + name);
            return;
        }
        batch.addElement(
                new AlterBrokerConfigsRequest.Broker(
                        name.isEmpty() ? BrokerOverrides.CLUSTER_DEFAULT : (int) brokerId,
                        alteration.changes(),
                        replaceAll),
                alteration.errors()::setOutcome);
    }
}
