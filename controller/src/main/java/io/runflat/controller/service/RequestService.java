package io.runflat.controller.service;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.common.audit.Caller;
import io.runflat.control.protocol.ClientMessage;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerMessage;
import io.runflat.control.protocol.ControllerMessage.LogItem;
import io.runflat.control.protocol.ControllerServices;
import io.runflat.metadata.ClusterVersion;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Serves the request connections: passes on requests, and streams committed metadata to subscribers. */
public final class RequestService {
    /** Bounds the messages per subscriber when entries commit in quick succession. An isolated entry is not delayed. */
    private static final long MIN_FLUSH_INTERVAL_MS = 10;

    /** For the items that the feed has evicted and that subscribers still receive. The newest is always completed. */
    private static final long MAX_EVICTED_BYTES = 32 << 20;

    private final InboundConnections<Client> clients = new InboundConnections<>();
    private final EventLoop loop;
    private final MetadataFeed feed;
    private final BiConsumer<ClientMessage.Request, ControllerResponder> requestHandler;
    private boolean flushScheduled;
    private long nextFlushMs;

    public RequestService(
            EventLoop loop, MetadataFeed feed, BiConsumer<ClientMessage.Request, ControllerResponder> requestHandler) {
        this.loop = loop;
        this.feed = feed;
        this.requestHandler = requestHandler;
        this.nextFlushMs = loop.getClock().getMonotonicMs();
    }

    public void start(Transport transport) {
        clients.start(transport, ControllerServices.REQUESTS, loop, Client::new);
    }

    public void scheduleFeedFlush() {
        if (!flushScheduled) {
            flushScheduled = true;
            loop.scheduleMs(Math.max(0, nextFlushMs - loop.getClock().getMonotonicMs()), this::flushFeed);
        }
    }

    /** Notifies the subscribers that wait. The others get the version before their next update. */
    public void publishWitnessedVersion() {
        for (Client client : clients.getListeners()) {
            if (client.subscription != null && client.subscription.getVersion() > client.witnessedVersion) {
                client.sendWitnessedVersion();
            }
        }
    }

    public void close() {
        clients.close();
    }

    private void flushFeed() {
        flushScheduled = false;
        clients.getListeners().forEach(Client::sendUpdates);
        abortOldestTransfers();
        nextFlushMs = loop.getClock().getMonotonicMs() + MIN_FLUSH_INTERVAL_MS;
    }

    /** Each slow subscriber could otherwise retain another snapshot. It reconnects and gets the current one. */
    private void abortOldestTransfers() {
        SortedMap<LogItem, List<Client>> clientsByItem = new TreeMap<>(Comparator.comparingLong(LogItem::version)
                .thenComparing(LogItem::snapshot)
                .reversed());
        for (Client client : clients.getListeners()) {
            LogItem item = client.subscription == null ? null : client.subscription.findItemInTransfer();
            if (item != null && !feed.retainsItem(item)) {
                clientsByItem.computeIfAbsent(item, _ -> new ArrayList<>()).add(client);
            }
        }
        long evictedBytes = 0;
        for (Map.Entry<LogItem, List<Client>> transfer : clientsByItem.entrySet()) {
            boolean isNewest = evictedBytes == 0;
            evictedBytes += transfer.getKey().bytes().length;
            if (!isNewest && evictedBytes > MAX_EVICTED_BYTES) {
                transfer.getValue().forEach(Client::closeConnection);
            }
        }
    }

    private final class Client implements ConnectionListener {
        private final Connection connection;
        private @Nullable FeedCursor subscription;
        private long witnessedVersion;

        Client(Connection connection) {
            this.connection = connection;
        }

        @Override
        public void onMessage(ByteBuf message) {
            switch (ClientMessage.CODEC.decode(message)) {
                case ClientMessage.Request request ->
                    requestHandler.accept(request, new ClientResponder(this, request.correlationId()));
                case ClientMessage.Subscription newSubscription -> {
                    subscription = new FeedCursor(feed, newSubscription);
                    sendUpdates();
                }
                case ClientMessage.FragmentAcknowledgement _ -> {
                    if (subscription != null) {
                        subscription.acknowledgeFragment();
                        sendUpdates();
                    }
                }
                case ClientMessage.Ping _ -> sendMessage(new ControllerMessage.Pong());
            }
        }

        @Override
        public void onWritable() {
            sendUpdates();
        }

        @Override
        public void onClosed(CloseCause cause) {
            subscription = null;
        }

        void closeConnection() {
            subscription = null;
            connection.close();
        }

        void sendWitnessedVersion() {
            if (subscription != null
                    && feed.getWitnessedVersion() > witnessedVersion
                    && connection.isWritable()
                    && connection.getProtocolVersion() >= ClusterVersion.WITNESSED_DECISIONS) {
                witnessedVersion = feed.getWitnessedVersion();
                sendMessage(new ControllerMessage.WitnessedVersion(witnessedVersion));
            }
        }

        void sendUpdates() {
            sendWitnessedVersion();
            while (subscription != null && connection.isWritable()) {
                ControllerMessage message = subscription.readNextMessage();
                if (message == null) {
                    return;
                }
                sendMessage(message);
            }
        }

        void sendMessage(ControllerMessage message) {
            ControllerServices.sendMessage(connection, ControllerMessage.CODEC, message);
        }
    }

    private record ClientResponder(Client client, long correlationId) implements ControllerResponder {
        @Override
        public Caller getPeer() {
            return client.connection.getPeer();
        }

        /** Sends the metadata first, so a subscriber usually has the effect of a request before the response. */
        @Override
        public void sendResponse(byte[] body) {
            client.sendUpdates();
            client.sendMessage(new ControllerMessage.Response(correlationId, body));
        }

        @Override
        public void sendFailure(ControllerError error) {
            client.sendMessage(new ControllerMessage.Failure(correlationId, error));
        }
    }
}
