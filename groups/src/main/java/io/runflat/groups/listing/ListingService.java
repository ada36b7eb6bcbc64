package io.runflat.groups.listing;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.common.MalformedDataException;
import io.runflat.groups.listing.ListingQuery.Response;
import io.runflat.groups.model.GroupError;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Answers each {@link ListingQuery} of this broker and its peers. Owned by {@code loop}. */
record ListingService(EventLoop loop, ListingHistory history, PartitionLister partitions) {
    /** {@code callback} never runs inline. */
    void answerQuery(ListingQuery query, Consumer<Response> callback) {
        int index = query.partitionId().index();
        long nowNanos = loop.getClock().getMonotonicNanos();
        List<Integer> omittedClients = history.findOmittedClients(index, nowNanos, query.maxOmissionAgeNanos());
        Map<Integer, Long> servedAges = query.requiresGroups() ? history.findServedAges(index, nowNanos) : Map.of();
        partitions.listPartition(
                query.partitionId(),
                query.requiresGroups() || !omittedClients.isEmpty(),
                listing -> loop.execute(
                        () -> callback.accept(new Response(query.queryId(), listing, omittedClients, servedAges))));
    }

    ConnectionListener acceptConnection(Connection connection) {
        return new ConnectionListener() {
            @Override
            public void onMessage(ByteBuf message) {
                ListingQuery query = ListingQuery.CODEC.decode(message);
                if (query.partitionId().index() < 0) {
                    throw new MalformedDataException("Negative partition index: " + query);
                }
                answerQuery(query, response -> sendResponse(connection, response));
            }

            @Override
            public void onClosed(CloseCause cause) {}
        };
    }

    private static void sendResponse(Connection connection, Response response) {
        ByteBuf message = connection.allocateMessage(0);
        Response.CODEC.encode(response, message);
        if (message.readableBytes() <= Connection.MAX_MESSAGE_SIZE) {
            connection.send(message);
        } else {
            message.release();
            sendResponse(connection, Response.createFailure(response.queryId(), GroupError.MESSAGE_TOO_LARGE));
        }
    }
}
