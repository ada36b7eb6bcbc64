package io.runflat.groups.listing;

import io.netty.buffer.ByteBuf;
import io.runflat.common.MalformedDataException;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.listing.ListingQuery.Response;
import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.Shards;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;

/**
 * Serves the {@link ListingQuery}s of one peer, and relays those for a coordinator that it cannot reach. Owned by the
 * service's loop.
 */
final class ListingConnection implements ConnectionListener {
    private final Connection connection;
    private final Shards shards;
    private final ListingService service;

    /** Its connections end with {@link #connection}, which the peer closes if a query stays pending. */
    private final ListingClient relayClient;

    ListingConnection(Connection connection, Shards shards, ListingService service, ListingClient relayClient) {
        this.connection = connection;
        this.shards = shards;
        this.service = service;
        this.relayClient = relayClient;
    }

    @Override
    public void onMessage(ByteBuf message) {
        ListingQuery query = ListingQuery.CODEC.decode(message);
        if (query.partitionId().index() < 0) {
            throw new MalformedDataException("Negative partition index: " + query);
        }
        if (query.relayTargetId() == null) {
            service.respondToQuery(query, this::sendResponse);
            return;
        }
        BrokerInfo target = shards.getImage().brokers().get(query.relayTargetId());
        if (target == null) {
            sendResponse(Response.createFailure(query.queryId(), CoordinatorError.COORDINATOR_NOT_AVAILABLE));
        } else {
            ListingQuery relayed = new ListingQuery(
                    query.queryId(), query.partitionId(), query.requiresGroups(), query.maxOmissionAgeNanos(), null);
            relayClient.sendQuery(target, relayed, this::sendResponse);
        }
    }

    @Override
    public void onClosed(CloseCause cause) {
        relayClient.close();
    }

    private void sendResponse(Response response) {
        ByteBuf message = connection.allocateMessage(0);
        Response.CODEC.encode(response, message);
        if (message.readableBytes() <= Connection.MAX_MESSAGE_SIZE) {
            connection.send(message);
        } else {
            message.release();
            sendResponse(Response.createFailure(response.queryId(), CoordinatorError.MESSAGE_TOO_LARGE));
        }
    }
}
