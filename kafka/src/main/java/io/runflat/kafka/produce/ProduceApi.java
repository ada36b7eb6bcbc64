package io.runflat.kafka.produce;

import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.connection.InFlightRequest;
import io.runflat.kafka.protocol.ClientSoftware;
import io.runflat.replication.Shards;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;

/** Passes each Produce request to its connection's {@link ProducePipeline}. */
public final class ProduceApi implements ApiFamily {
    private static final AttributeKey<ProducePipeline> PIPELINE = AttributeKey.valueOf(ProduceApi.class, "pipeline");

    private final Shards shards;

    public ProduceApi(Shards shards) {
        this.shards = shards;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.PRODUCE, 3, 13, ProduceRequestData.class, AccessRule.checkInHandler(), this::handleRequest);
    }

    private void handleRequest(ProduceRequestData request, RequestContext context) {
        InFlightRequest inFlight = (InFlightRequest) context;
        if (shards.isIsolated()
                && !ClientSoftware.hasName(inFlight.getConnection().getChannel())) {
            // KafkaJS and kafka-python reconnect without ApiVersions. After an error response they would ask for
            // metadata on this connection.
            inFlight.releaseFrame();
            inFlight.closeConnection("this broker is cut off from the controllers, so another one must lead");
            return;
        }
        Attribute<ProducePipeline> pipeline =
                inFlight.getConnection().getChannel().attr(PIPELINE);
        if (pipeline.get() == null) {
            pipeline.set(new ProducePipeline(inFlight.getConnection(), shards, inFlight.getClientId()));
        }
        pipeline.get().submitRequest(request, inFlight);
    }
}
