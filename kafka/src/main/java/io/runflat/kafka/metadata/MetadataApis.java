package io.runflat.kafka.metadata;

import io.runflat.controller.client.ControllerChannel;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.config.KafkaServerConfig;
import io.runflat.kafka.protocol.BrokerAddress;
import io.runflat.kafka.protocol.TopicReference;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.TopicNames;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Shards;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** Metadata and DescribeCluster, answered from the broker's latest image. */
public final class MetadataApis implements ApiFamily {
    private static final byte BROKER_ENDPOINT_TYPE = 1;
    private static final int MIN_NULL_NAME_VERSION = 12;

    private final KafkaServerConfig config;
    private final Shards shards;
    private final TopicAutoCreator autoCreator;
    private final Map<String, TopicDescriber> describersByListener = new ConcurrentHashMap<>();

    public MetadataApis(KafkaServerConfig config, Shards shards, ControllerChannel controller) {
        this.config = config;
        this.shards = shards;
        this.autoCreator = new TopicAutoCreator(config.topicDefaults(), controller);
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.METADATA, 0, 13, MetadataRequestData.class, AccessRule.checkInHandler(), this::handleMetadata);
        registry.registerApi(
                ApiKeys.DESCRIBE_CLUSTER,
                0,
                2,
                DescribeClusterRequestData.class,
                AccessRule.checkInHandler(),
                this::describeCluster);
    }

    private void handleMetadata(MetadataRequestData request, RequestContext context) {
        ClusterImage image = shards.getImage();
        List<String> missingNames = request.topics() == null
                ? List.of()
                : listTopics(request).stream()
                        .filter(topic -> topic.findTopic(image) == null
                                && isAutoCreatable(request, topic)
                                && isCreationAllowed(topic, context.getPermissions()))
                        .map(TopicReference::name)
                        .toList();
        autoCreator.createTopics(
                missingNames,
                context.getLoop(),
                refusals -> context.sendResponse(createResponse(request, context, refusals)));
    }

    private MetadataResponseData createResponse(
            MetadataRequestData request, RequestContext context, Map<String, Errors> creationRefusals) {
        ClusterImage image = shards.getImage();
        List<BrokerAddress> brokers = BrokerAddress.listLiveBrokers(image, context.getListenerName());
        MetadataResponseData response =
                new MetadataResponseData().setClusterId(config.clusterId()).setControllerId(selectController(brokers));
        // After an empty list, librdkafka discards all brokers, the bootstrap servers included, and never reconnects.
        for (BrokerAddress broker :
                brokers.isEmpty() ? BrokerAddress.listRegisteredBrokers(image, context.getListenerName()) : brokers) {
            response.brokers()
                    .add(new MetadataResponseData.MetadataResponseBroker()
                            .setNodeId(broker.id())
                            .setHost(broker.host())
                            .setPort(broker.port())
                            .setRack(broker.rack()));
        }
        Permissions permissions = context.getPermissions();
        TopicDescriber describer = describersByListener.compute(
                context.getListenerName(),
                (_, cached) ->
                        cached != null && cached.describesImage(image) ? cached : new TopicDescriber(image, brokers));
        // Version 0 has no null array, and an empty one means all topics.
        if (request.topics() == null || (request.topics().isEmpty() && context.getVersion() == 0)) {
            image.topicsByName().values().stream()
                    .filter(topic -> permissions.isAllowedOnTopic(AclOperation.DESCRIBE, topic.name()))
                    .forEach(topic -> response.topics().add(describer.describeTopic(topic)));
        } else {
            for (TopicReference reference : listTopics(request)) {
                TopicInfo topic = reference.findTopic(image);
                if (!permissions.isAllowedOnTopic(AclOperation.DESCRIBE, reference, topic)) {
                    response.topics().add(describeError(reference, Errors.TOPIC_AUTHORIZATION_FAILED, context));
                } else if (topic == null) {
                    response.topics().add(describeMissingTopic(request, reference, creationRefusals, context));
                } else {
                    response.topics().add(describer.describeTopic(topic));
                }
            }
        }
        if (request.includeTopicAuthorizedOperations()) {
            response.topics().stream()
                    .filter(topic -> topic.errorCode() == Errors.NONE.code())
                    .forEach(topic -> topic.setTopicAuthorizedOperations(permissions.getTopicOperations(topic.name())));
        }
        if (request.includeClusterAuthorizedOperations()) {
            response.setClusterAuthorizedOperations(context.getPermissions().getClusterOperations());
        }
        return response;
    }

    private MetadataResponseTopic describeMissingTopic(
            MetadataRequestData request, TopicReference topic, Map<String, Errors> refusals, RequestContext context) {
        Errors error = topic.getMissingError(null);
        if (isAutoCreatable(request, topic)) {
            error = isCreationAllowed(topic, context.getPermissions())
                    ? refusals.getOrDefault(topic.name(), Errors.LEADER_NOT_AVAILABLE)
                    : Errors.TOPIC_AUTHORIZATION_FAILED;
        } else if (!topic.hasId() && TopicNames.findViolation(topic.name()) != null) {
            error = Errors.INVALID_TOPIC_EXCEPTION;
        }
        return describeError(topic, error, context);
    }

    private static MetadataResponseTopic describeError(TopicReference topic, Errors error, RequestContext context) {
        return new MetadataResponseTopic()
                .setErrorCode(error.code())
                .setName(topic.hasId() && context.getVersion() >= MIN_NULL_NAME_VERSION ? null : topic.name())
                .setTopicId(topic.id());
    }

    private static boolean isCreationAllowed(TopicReference topic, Permissions permissions) {
        return permissions.isAllowedOnTopic(AclOperation.DESCRIBE, topic.name())
                && permissions.isCreationAllowed(topic.name());
    }

    private boolean isAutoCreatable(MetadataRequestData request, TopicReference topic) {
        return config.autoCreateTopics()
                && request.allowAutoTopicCreation()
                && !topic.name().equals(TopicInfo.OFFSETS_TOPIC_NAME)
                && TopicNames.findViolation(topic.name()) == null;
    }

    private void describeCluster(DescribeClusterRequestData request, RequestContext context) {
        DescribeClusterResponseData response = new DescribeClusterResponseData().setClusterId(config.clusterId());
        if (request.endpointType() != BROKER_ENDPOINT_TYPE) {
            context.sendResponse(response.setErrorCode(Errors.MISMATCHED_ENDPOINT_TYPE.code())
                    .setErrorMessage("endpoint type " + request.endpointType() + " was requested from a broker"));
            return;
        }
        ClusterImage image = shards.getImage();
        response.setControllerId(selectController(BrokerAddress.listLiveBrokers(image, context.getListenerName())));
        for (BrokerInfo broker : image.brokers().values()) {
            BrokerAddress address = BrokerAddress.findAddress(broker, context.getListenerName());
            if (address != null && (!broker.fenced() || request.includeFencedBrokers())) {
                response.brokers()
                        .add(new DescribeClusterResponseData.DescribeClusterBroker()
                                .setBrokerId(address.id())
                                .setHost(address.host())
                                .setPort(address.port())
                                .setRack(address.rack())
                                .setIsFenced(broker.fenced()));
            }
        }
        if (request.includeClusterAuthorizedOperations()) {
            response.setClusterAuthorizedOperations(context.getPermissions().getClusterOperations());
        }
        context.sendResponse(response);
    }

    /** Clients send admin requests to this ID. Any live broker forwards them, and this one is known to be reachable. */
    private int selectController(List<BrokerAddress> liveBrokers) {
        if (liveBrokers.stream().anyMatch(broker -> broker.id() == config.brokerId())) {
            return config.brokerId();
        }
        return liveBrokers.isEmpty() ? -1 : liveBrokers.getFirst().id();
    }

    private static List<TopicReference> listTopics(MetadataRequestData request) {
        return request.topics().stream()
                .map(topic -> topic.topicId().equals(Uuid.ZERO_UUID)
                        ? new TopicReference(Objects.requireNonNullElse(topic.name(), ""), Uuid.ZERO_UUID)
                        : new TopicReference("", topic.topicId()))
                .distinct()
                .toList();
    }
}
