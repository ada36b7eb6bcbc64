package io.runflat.kafka.metadata;

import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.MetadataBarrier;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.config.KafkaServerConfig;
import io.runflat.kafka.connection.InFlightRequest;
import io.runflat.kafka.memory.ClientMemoryBudget;
import io.runflat.kafka.protocol.BrokerAddress;
import io.runflat.kafka.protocol.ResponseElements;
import io.runflat.kafka.protocol.TopicReference;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.NetworkMinority;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.TopicNames;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Shards;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.jspecify.annotations.Nullable;

/** Metadata and DescribeCluster, answered from the broker's latest image. */
public final class MetadataApis implements ApiFamily {
    private static final byte BROKER_ENDPOINT_TYPE = 1;
    private static final int MIN_NULL_NAME_VERSION = 12;

    private final KafkaServerConfig config;
    private final Shards shards;
    private final TopicAutoCreator autoCreator;
    private final MetadataCache cache;

    public MetadataApis(
            KafkaServerConfig config, Shards shards, ControllerChannel controller, ClientMemoryBudget cacheMemory) {
        this.cache = new MetadataCache(cacheMemory);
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
        if (shards.isIsolated() && MetadataBarrier.requiresBrokerList(request, context)) {
            sendOtherBrokers(image, context);
            return;
        }
        List<TopicReference> topics = listTopics(request);
        List<String> missingNames = topics.stream()
                .filter(topic -> topic.findListedTopic(image) == null
                        && isAutoCreatable(request, topic)
                        && isCreationAllowed(topic, context.getPermissions()))
                .map(TopicReference::name)
                .toList();
        boolean allTopics = selectsAllTopics(request, context);
        int itemCount = countItems(image, allTopics ? null : topics);
        if (!missingNames.isEmpty()) {
            autoCreator.createTopics(
                    missingNames,
                    context,
                    // A new topic can have any number of partitions.
                    rejections -> context.buildResponse(
                            countItems(shards.getImage(), topics),
                            () -> createResponse(
                                    shards.getImage(), shards.getMinority(), request, context, rejections)));
            return;
        }
        NetworkMinority minority = shards.getMinority();
        if (minority != null) {
            context.buildResponse(itemCount, () -> createResponse(image, minority, request, context, Map.of()));
            return;
        }
        MetadataCache.Key key = new MetadataCache.Key(
                context.getListenerName(),
                context.getVersion(),
                topics,
                new MetadataCache.Options(
                        allTopics,
                        request.allowAutoTopicCreation(),
                        request.includeTopicAuthorizedOperations(),
                        request.includeClusterAuthorizedOperations()),
                context.getPermissions().getSubject());
        byte[] body = cache.findBody(image, key);
        if (body != null) {
            context.sendEncodedResponse(body);
        } else if (itemCount <= RequestContext.MAX_INLINE_ITEM_COUNT) {
            sendSharedResponse(image, key, request, context);
        } else {
            context.runOnWorker(() -> sendSharedResponse(shards.getImage(), key, request, context));
        }
    }

    /** Includes fenced brokers, since the image of an isolated broker is outdated. */
    private void sendOtherBrokers(ClusterImage image, RequestContext context) {
        List<BrokerAddress> others = BrokerAddress.listRegisteredBrokers(image, context.getListenerName()).stream()
                .filter(broker -> broker.id() != config.brokerId())
                .toList();
        context.sendResponse(describeBrokers(others).setControllerId(selectController(others)));
    }

    private MetadataResponseData describeBrokers(List<BrokerAddress> brokers) {
        MetadataResponseData response = new MetadataResponseData().setClusterId(config.clusterId());
        for (BrokerAddress broker : brokers) {
            response.brokers()
                    .add(new MetadataResponseData.MetadataResponseBroker()
                            .setNodeId(broker.id())
                            .setHost(broker.host())
                            .setPort(broker.port())
                            .setRack(broker.rack()));
        }
        return response;
    }

    private void sendSharedResponse(
            ClusterImage image, MetadataCache.Key key, MetadataRequestData request, RequestContext context) {
        byte[] body = cache.findBody(image, key);
        if (body == null) {
            MetadataResponseData response = createResponse(image, null, request, context, Map.of());
            body = MessageUtil.toByteBufferAccessor(response, context.getVersion())
                    .buffer()
                    .array();
            // The subject's other sessions share the key. A cached denial would be missing from the audit log.
            if (!context.getPermissions().isRevoked()
                    && response.topics().stream()
                            .noneMatch(topic -> topic.errorCode() == Errors.TOPIC_AUTHORIZATION_FAILED.code())) {
                cache.addBody(image, key, body);
            }
        }
        context.sendEncodedResponse(body);
    }

    /** Counts topics and partitions, of all topics if {@code topics} is null, but stops above the inline limit. */
    private static int countItems(ClusterImage image, @Nullable List<TopicReference> topics) {
        Iterator<TopicInfo> remaining = topics == null
                ? image.topics().values().iterator()
                : topics.stream()
                        .flatMap(topic -> Stream.ofNullable(topic.findListedTopic(image)))
                        .iterator();
        int itemCount = topics == null ? image.topics().size() : topics.size();
        while (itemCount <= RequestContext.MAX_INLINE_ITEM_COUNT && remaining.hasNext()) {
            itemCount += remaining.next().partitions().size();
        }
        return itemCount;
    }

    /** Version 0 has no null array, and an empty one means all topics. */
    private static boolean selectsAllTopics(MetadataRequestData request, RequestContext context) {
        return request.topics() == null || (request.topics().isEmpty() && context.getVersion() == 0);
    }

    private MetadataResponseData createResponse(
            ClusterImage image,
            @Nullable NetworkMinority minority,
            MetadataRequestData request,
            RequestContext context,
            Map<String, Errors> creationRejections) {
        List<BrokerAddress> brokers = BrokerAddress.listLiveBrokers(image, context.getListenerName());
        // After an empty list, librdkafka discards all brokers, the bootstrap servers included, and never reconnects.
        MetadataResponseData response = describeBrokers(
                        brokers.isEmpty()
                                ? BrokerAddress.listRegisteredBrokers(image, context.getListenerName())
                                : brokers)
                .setControllerId(selectController(brokers));
        Permissions permissions = context.getPermissions();
        TopicDescriber describer =
                cache.internDescriber(context.getListenerName(), TopicDescriber.create(image, brokers));
        Function<TopicInfo, MetadataResponseTopic> describeTopic;
        if (minority != null) {
            describeTopic = topic -> describeTopicInMinority(topic, describer, minority, context);
        } else if (request.includeTopicAuthorizedOperations()) {
            describeTopic = describer::describeTopic;
        } else {
            describeTopic = topic -> new EncodedTopic(
                    cache.encodeTopic(topic, describer, context.getListenerName(), context.getVersion()));
        }
        response.setTopics(new MetadataResponseData.MetadataResponseTopicCollection(
                selectsAllTopics(request, context)
                        ? image.topics().size()
                        : request.topics().size()));
        if (selectsAllTopics(request, context)) {
            Stream.concat(
                            image.topicsByName().values().stream(),
                            image.tombstones().values().stream()
                                    .flatMap(tombstone -> Stream.ofNullable(tombstone.createListedTopic())))
                    .filter(topic -> permissions.hasTopicOperation(AclOperation.DESCRIBE, topic.name()))
                    .forEach(topic -> response.topics().add(describeTopic.apply(topic)));
        } else {
            for (TopicReference reference : listTopics(request)) {
                TopicInfo topic = reference.findListedTopic(image);
                if (!permissions.isAllowedOnTopic(AclOperation.DESCRIBE, reference, topic)) {
                    response.topics().add(describeError(reference, Errors.TOPIC_AUTHORIZATION_FAILED, context));
                } else if (topic == null) {
                    response.topics().add(describeMissingTopic(request, reference, creationRejections, context));
                } else {
                    response.topics().add(describeTopic.apply(topic));
                }
            }
        }
        if (request.includeTopicAuthorizedOperations()) {
            // Also for topics with an error, since kafka-python cannot decode the default.
            for (MetadataResponseTopic topic : response.topics()) {
                topic.setTopicAuthorizedOperations(
                        topic.name() == null ? 0 : permissions.getTopicOperations(topic.name()));
            }
        }
        if (request.includeClusterAuthorizedOperations()) {
            response.setClusterAuthorizedOperations(context.getPermissions().getClusterOperations());
        }
        return response;
    }

    /**
     * Names no leader for a partition that is cut off, so that the client stops reconnecting to its former one. The
     * connection then closes, since a client repeats its Metadata request on an open connection.
     */
    private static MetadataResponseTopic describeTopicInMinority(
            TopicInfo topic, TopicDescriber describer, NetworkMinority minority, RequestContext context) {
        MetadataResponseTopic description = describer.describeTopic(topic);
        for (MetadataResponseData.MetadataResponsePartition partition : description.partitions()) {
            if (minority.isCutOffFrom(topic.partitions().get(partition.partitionIndex()))) {
                partition.setErrorCode(Errors.LEADER_NOT_AVAILABLE.code()).setLeaderId(PartitionInfo.NO_BROKER);
                ((InFlightRequest) context)
                        .closeAfterResponse(
                                "this broker is cut off from a partition, so another one must name its leader");
            }
        }
        return description;
    }

    private MetadataResponseTopic describeMissingTopic(
            MetadataRequestData request, TopicReference topic, Map<String, Errors> rejections, RequestContext context) {
        Errors error = topic.getMissingError(null);
        if (isAutoCreatable(request, topic)) {
            error = isCreationAllowed(topic, context.getPermissions())
                    ? rejections.getOrDefault(topic.name(), Errors.LEADER_NOT_AVAILABLE)
                    : Errors.TOPIC_AUTHORIZATION_FAILED;
        } else if (!topic.hasId() && TopicNames.findViolation(topic.name()) != null) {
            error = Errors.INVALID_TOPIC_EXCEPTION;
        }
        return describeError(topic, error, context);
    }

    private static MetadataResponseTopic describeError(TopicReference topic, Errors error, RequestContext context) {
        return ResponseElements.createMetadataResponseTopic()
                .setErrorCode(error.code())
                .setName(topic.hasId() && context.getVersion() >= MIN_NULL_NAME_VERSION ? null : topic.name())
                .setTopicId(topic.id());
    }

    private static boolean isCreationAllowed(TopicReference topic, Permissions permissions) {
        return permissions.hasTopicOperation(AclOperation.DESCRIBE, topic.name())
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
        return Stream.ofNullable(request.topics())
                .flatMap(List::stream)
                .map(topic -> topic.topicId().equals(Uuid.ZERO_UUID)
                        ? new TopicReference(Objects.requireNonNullElse(topic.name(), ""), Uuid.ZERO_UUID)
                        : new TopicReference("", topic.topicId()))
                .distinct()
                .toList();
    }
}
