package io.runflat.kafka.metadata;

import io.runflat.common.CodeProbes;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.config.KafkaServerConfig;
import io.runflat.kafka.connection.InFlightRequest;
import io.runflat.kafka.protocol.ClientSoftware;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** Advertises the registered APIs. */
public final class ApiVersionsApi implements ApiFamily {
    /** KafkaJS and Java clients before 2.4 send this version, which has no software name. */
    private static final short KAFKAJS_VERSION = 2;

    private final KafkaServerConfig config;

    public ApiVersionsApi(KafkaServerConfig config) {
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
        for (ApiRegistry.Api api : registry.getApis()) {
            // librdkafka before 2.11.1 disables gzip, Snappy and LZ4 unless the range of Produce includes version 0.
            short minVersion = api.key() == ApiKeys.PRODUCE ? 0 : api.minVersion();
            response.apiKeys()
                    .add(new ApiVersionsResponseData.ApiVersion()
                            .setApiKey(api.key().id)
                            .setMinVersion(minVersion)
                            .setMaxVersion(api.maxVersion()));
        }
        return response;
    }
}
