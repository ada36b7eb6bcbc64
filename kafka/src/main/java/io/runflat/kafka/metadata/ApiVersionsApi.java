package io.runflat.kafka.metadata;

import io.runflat.common.CodeProbes;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.config.KafkaServerConfig;
import io.runflat.kafka.connection.InFlightRequest;
import io.runflat.kafka.protocol.ClientSoftware;
import io.runflat.metadata.ClusterVersion;
import io.runflat.replication.Shards;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersionCollection;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Advertises the registered APIs, and the features that follow from the cluster version. */
public final class ApiVersionsApi implements ApiFamily {
    /** KafkaJS and Java clients before 2.4 send this version, which has no software name. */
    private static final short KAFKAJS_VERSION = 2;

    /** A level of Kafka's, which is finalized from {@code clusterVersion} on. No request changes it. */
    private record Feature(String name, int level, int clusterVersion) {}

    private static final List<Feature> FEATURES = List.of(
            new Feature("group.version", 1, ClusterVersion.CONSUMER_PROTOCOL),
            // 4.0-IV3, the first stable level with both other features. Only tools read it.
            new Feature("metadata.version", 25, ClusterVersion.TRANSACTIONS),
            // Java clients raise their epoch with each transaction (KIP-890) only at this level.
            new Feature("transaction.version", 2, ClusterVersion.TRANSACTIONS));

    private final KafkaServerConfig config;
    private final Shards shards;

    /** Shared by all responses, which only read it. The registry is complete before the first request. */
    private volatile @Nullable ApiVersionCollection apiVersions;

    public ApiVersionsApi(KafkaServerConfig config, Shards shards) {
        this.shards = shards;
        this.config = config;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.API_VERSIONS,
                0,
                5,
                ApiVersionsRequestData.class,
                AccessRule.allowBeforeAuthentication(),
                (request, context) -> handleRequest(request, (InFlightRequest) context, registry));
    }

    private void handleRequest(ApiVersionsRequestData request, InFlightRequest context, ApiRegistry registry) {
        ClientSoftware.recordName(context.getConnection().getChannel(), request.clientSoftwareName());
        if (context.getVersion() == KAFKAJS_VERSION) {
            ClientSoftware.recordKafkaJs(context.getConnection().getChannel());
        }
        boolean prefersOpenConnection = context.getVersion() == KAFKAJS_VERSION
                || ClientSoftware.getSoftware(context.getConnection().getChannel())
                        .prefersOpenConnection();
        if (prefersOpenConnection && registry.isBrokerIsolated()) {
            CodeProbes.recordHit("kafka.connection_refused_while_isolated");
            // KafkaJS tries its next bootstrap address after a reset, but not after an orderly close.
            context.getConnection()
                    .resetChannel(
                            "this broker is cut off from the controllers, so the client must ask another one for metadata");
            context.omitResponse();
        } else {
            context.sendResponse(createResponse(request, registry));
        }
    }

    private ApiVersionsResponseData createResponse(ApiVersionsRequestData request, ApiRegistry registry) {
        ApiVersionsResponseData response = new ApiVersionsResponseData();
        if (request.clusterId() != null
                && (!request.clusterId().equals(config.clusterId()) || request.nodeId() != config.brokerId())) {
            // The client expected another broker at this address.
            return response.setErrorCode(Errors.REBOOTSTRAP_REQUIRED.code());
        }
        ApiVersionCollection versions = apiVersions;
        if (versions == null) {
            versions = listApiVersions(registry);
            apiVersions = versions;
        }
        addFeatures(response);
        return response.setApiKeys(versions);
    }

    private static ApiVersionCollection listApiVersions(ApiRegistry registry) {
        ApiVersionCollection versions = new ApiVersionCollection();
        for (ApiRegistry.Api api : registry.getApis()) {
            // librdkafka before 2.11.1 disables gzip, Snappy and LZ4 unless the range of Produce includes version 0.
            short minVersion = api.key() == ApiKeys.PRODUCE ? 0 : api.minVersion();
            versions.add(new ApiVersionsResponseData.ApiVersion()
                    .setApiKey(api.key().id)
                    .setMinVersion(minVersion)
                    .setMaxVersion(api.maxVersion()));
        }
        return versions;
    }

    private void addFeatures(ApiVersionsResponseData response) {
        int clusterVersion = shards.getImage().clusterVersion();
        response.setFinalizedFeaturesEpoch(clusterVersion);
        for (Feature feature : FEATURES) {
            short level = (short) feature.level();
            response.supportedFeatures()
                    .add(new ApiVersionsResponseData.SupportedFeatureKey()
                            .setName(feature.name())
                            .setMinVersion(level)
                            .setMaxVersion(level));
            if (clusterVersion >= feature.clusterVersion()) {
                response.finalizedFeatures()
                        .add(new ApiVersionsResponseData.FinalizedFeatureKey()
                                .setName(feature.name())
                                .setMinVersionLevel(level)
                                .setMaxVersionLevel(level));
            }
        }
    }
}
