package io.runflat.kafka.fetch;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import io.runflat.common.EventLoop;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.connection.InFlightRequest;
import io.runflat.replication.Shards;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.protocol.ApiKeys;

/** Passes each Fetch request to its connection's {@link ConnectionFetcher}. */
public final class FetchApi implements ApiFamily {
    private static final AttributeKey<ConnectionFetcher> FETCHER = AttributeKey.valueOf(FetchApi.class, "fetcher");

    private final int brokerId;
    private final Shards shards;

    public FetchApi(int brokerId, Shards shards) {
        this.brokerId = brokerId;
        this.shards = shards;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.FETCH, 4, 18, FetchRequestData.class, AccessRule.checkInHandler(), this::handleRequest);
    }

    private void handleRequest(FetchRequestData request, RequestContext context) {
        InFlightRequest inFlight = (InFlightRequest) context;
        Channel channel = inFlight.getConnection().getChannel();
        if (!channel.hasAttr(FETCHER)) {
            ConnectionFetcher fetcher = new ConnectionFetcher(inFlight.getConnection(), brokerId, shards);
            channel.attr(FETCHER).set(fetcher);
            // The listener must not retain the request.
            EventLoop loop = context.getLoop();
            channel.closeFuture().addListener(_ -> loop.execute(fetcher::closeSession));
        }
        channel.attr(FETCHER).get().handleRequest(request, inFlight);
    }
}
