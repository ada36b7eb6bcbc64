package io.runflat.groups.listing;

import io.runflat.common.EventLoop;
import io.runflat.groups.listing.ListingQuery.Response;
import io.runflat.metadata.BrokerInfo;
import io.runflat.transport.RpcClient;
import io.runflat.transport.Transport;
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
        if (peer == null
                || peer.brokerEpoch() != broker.epoch()
                || peer.client().isClosed()) {
            if (peer != null) {
                peer.client().close();
            }
            peer = new PeerConnection(
                    broker.epoch(),
                    new RpcClient<>(
                            transport,
                            broker.internalEndpoint(),
                            ListingQuery.SERVICE_NAME,
                            loop,
                            ListingQuery.PROTOCOL));
            connectionsByBroker.put(broker.id(), peer);
        }
        peer.client()
                .sendRequest(query, RpcClient.NO_TIMEOUT, response -> loop.execute(() -> callback.accept(response)));
    }

    /** Closes each connection with a pending query, because its peer may have failed without a reset. */
    void closeUnresponsiveConnections() {
        connectionsByBroker.values().stream()
                .map(PeerConnection::client)
                .filter(RpcClient::hasOpenRequests)
                .forEach(RpcClient::close);
    }

    void close() {
        connectionsByBroker.values().forEach(peer -> peer.client().close());
    }

    private record PeerConnection(long brokerEpoch, RpcClient<ListingQuery, Response> client) {}
}
