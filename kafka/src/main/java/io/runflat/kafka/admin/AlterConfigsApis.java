package io.runflat.kafka.admin;

import io.runflat.controller.client.ControllerChannel;
import io.runflat.controller.protocol.AlterTopicConfigsRequest;
import io.runflat.controller.protocol.AlterTopicConfigsRequest.Change;
import io.runflat.controller.protocol.AlterTopicConfigsRequest.Operation;
import io.runflat.controller.protocol.Outcome;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.protocol.RequestTimeouts;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.TopicSetting;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Shards;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** IncrementalAlterConfigs and AlterConfigs. Topic settings are dynamic, and broker settings are not. */
public final class AlterConfigsApis implements ApiFamily {
    private static final List<Operation> OPERATIONS = List.of(Operation.values());

    /** kafka-reassign-partitions deletes these from every topic when it verifies a reassignment. */
    private static final List<String> THROTTLE_SETTINGS =
            List.of("leader.replication.throttled.replicas", "follower.replication.throttled.replicas");

    private record Alteration(byte resourceType, String resourceName, List<Change> changes, ErrorSink errors) {}

    private final Shards shards;
    private final ControllerChannel controller;

    public AlterConfigsApis(Shards shards, ControllerChannel controller) {
        this.shards = shards;
        this.controller = controller;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.register(
                ApiKeys.ALTER_CONFIGS,
                0,
                2,
                AlterConfigsRequestData.class,
                AccessRule.checkInHandler(),
                this::replaceConfigs);
        registry.register(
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
                    .filter(change ->
                            change.operation() != Operation.DELETE || !THROTTLE_SETTINGS.contains(change.name()))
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
        var batch = new ControllerBatch<AlterTopicConfigsRequest.Topic, Outcome>(
                controller, context, RequestTimeouts.DEFAULT_MS);
        for (Alteration alteration : alterations) {
            ErrorSink errors = alteration.errors();
            ConfigResource.Type type = ConfigResource.Type.forId(alteration.resourceType());
            TopicInfo topic = shards.getImage().topicsByName().get(alteration.resourceName());
            if (type == ConfigResource.Type.TOPIC
                    && !context.getPermissions()
                            .isAllowedOnTopic(AclOperation.ALTER_CONFIGS, alteration.resourceName())) {
                errors.setTopicRefusal();
            } else if (type == ConfigResource.Type.BROKER
                    && !context.getPermissions().isAllowedOnCluster(AclOperation.ALTER_CONFIGS)) {
                errors.setError(Errors.CLUSTER_AUTHORIZATION_FAILED, null);
            } else if (type == ConfigResource.Type.BROKER) {
                checkBrokerChanges(alteration);
            } else if (type != ConfigResource.Type.TOPIC) {
                errors.setError(Errors.INVALID_REQUEST, "Resource type " + type + " is not supported");
            } else if (topic == null) {
                errors.setUnknownTopic(alteration.resourceName());
            } else if (topic.name().equals(TopicInfo.OFFSETS_TOPIC_NAME)
                    && (replaceAll || !alteration.changes().stream().allMatch(AlterConfigsApis::isMinInsyncReplicas))) {
                errors.setError(Errors.INVALID_CONFIG, "Only min.insync.replicas of " + topic.name() + " can change");
            } else {
                batch.addElement(
                        new AlterTopicConfigsRequest.Topic(topic.id(), alteration.changes(), replaceAll),
                        errors::setOutcome);
            }
        }
        batch.sendRequest(
                topics -> new AlterTopicConfigsRequest(topics, validateOnly),
                Outcome.Response::outcomes,
                () -> context.sendResponse(response));
    }

    /** A deletion succeeds, since no dynamic value exists. */
    private static void checkBrokerChanges(Alteration alteration) {
        List<String> refusedNames = alteration.changes().stream()
                .filter(change -> change.operation() != Operation.DELETE)
                .map(Change::name)
                .toList();
        if (refusedNames.isEmpty()) {
            alteration.errors().setError(Errors.NONE, null);
        } else {
            alteration
                    .errors()
                    .setError(Errors.INVALID_CONFIG, "Dynamic broker settings are not supported: " + refusedNames);
        }
    }

    private static boolean isMinInsyncReplicas(Change change) {
        return change.name().equals(TopicSetting.MIN_INSYNC_REPLICAS.getName());
    }
}
