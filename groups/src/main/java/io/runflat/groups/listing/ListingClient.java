package io.runflat.groups.listing;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.control.protocol.ControllerServices;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.listing.ListingQuery.Response;
import io.runflat.metadata.BrokerInfo;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Sends {@link ListingQuery}s to this broker, or to a peer over one connection each. Owned by {@code loop}. */
final class ListingClient {
    private final int brokerId;
    private final Transport transport;
    private final EventLoop loop;
    private final ListingService localService;
    private final Map<Integer, PeerConnection> connectionsByBroker = new TreeMap<>();
    private long nextQueryId;

    ListingClient(int brokerId, Transport transport, EventLoop loop, ListingService localService) {
        this.brokerId = brokerId;
        this.transport = transport;
        this.loop = loop;
        this.localService = localService;
    }

    long allocateQueryId() {
        return nextQueryId++;
    }

    /** {@code callback} runs at most once, and never inline. A query has no timeout. */
    void sendQuery(BrokerInfo broker, ListingQuery query, Consumer<Response> callback) {
        if (broker.id() == brokerId) {
            localService.respondToQuery(query, callback);
            return;
        }
        PeerConnection peer = connectionsByBroker.get(broker.id());
        if (peer != null && peer.brokerEpoch != broker.epoch()) {
            peer.close();
        }
        peer = connectionsByBroker.computeIfAbsent(broker.id(), _ -> new PeerConnection(broker));
        peer.callbacksByQuery.put(query.queryId(), callback);
        ControllerServices.sendMessage(peer.connection, ListingQuery.CODEC, query);
    }

    /** Closes each connection with a pending query, because its peer may have failed without a reset. */
    void closeUnresponsiveConnections() {
        List.copyOf(connectionsByBroker.values()).stream()
                .filter(peer -> !peer.callbacksByQuery.isEmpty())
                .forEach(PeerConnection::close);
    }

    void close() {
        List.copyOf(connectionsByBroker.values()).forEach(PeerConnection::close);
    }

    private final class PeerConnection implements ConnectionListener {
        private final int peerId;
        private final long brokerEpoch;
        private final Connection connection;
        private final Map<Long, Consumer<Response>> callbacksByQuery = new TreeMap<>();

        PeerConnection(BrokerInfo broker) {
            this.peerId = broker.id();
            this.brokerEpoch = broker.epoch();
            this.connection = transport.connect(broker.internalEndpoint(), ListingQuery.SERVICE_NAME, loop, this);
        }

        @Override
        public void onMessage(ByteBuf message) {
            Response response = Response.CODEC.decode(message);
            Consumer<Response> callback = callbacksByQuery.remove(response.queryId());
            if (callback != null) {
                callback.accept(response);
            }
        }

        @Override
        public void onClosed(CloseCause cause) {
            close();
        }

        void close() {
            connection.close();
            connectionsByBroker.remove(peerId, this);
            callbacksByQuery.forEach((queryId, callback) -> loop.execute(() ->
                    callback.accept(Response.createFailure(queryId, CoordinatorError.COORDINATOR_NOT_AVAILABLE))));
            callbacksByQuery.clear();
        }
    }
}
