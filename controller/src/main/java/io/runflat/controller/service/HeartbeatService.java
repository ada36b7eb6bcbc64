package io.runflat.controller.service;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.control.protocol.ControllerServices;
import io.runflat.control.protocol.ControllerStatus;
import io.runflat.control.protocol.Heartbeat;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves the heartbeat connections, which no snapshot or large request can delay. */
public final class HeartbeatService {
    private final InboundConnections<Client> clients = new InboundConnections<>();
    private final Function<Heartbeat, ControllerStatus> heartbeatHandler;
    private final Consumer<Heartbeat.BrokerStatus> disconnectHandler;

    public HeartbeatService(
            Function<Heartbeat, ControllerStatus> heartbeatHandler,
            Consumer<Heartbeat.BrokerStatus> disconnectHandler) {
        this.heartbeatHandler = heartbeatHandler;
        this.disconnectHandler = disconnectHandler;
    }

    public void start(Transport transport, EventLoop loop) {
        clients.start(transport, ControllerServices.HEARTBEATS, loop, Client::new);
    }

    /** Sends each client the result of {@code statusFactory} for its last heartbeat. */
    public void broadcastStatus(Function<Heartbeat, ControllerStatus> statusFactory) {
        for (Client client : clients.getListeners()) {
            if (client.lastHeartbeat != null) {
                client.sendStatus(statusFactory.apply(client.lastHeartbeat));
            }
        }
    }

    public void close() {
        clients.close();
    }

    private final class Client implements ConnectionListener {
        private final Connection connection;
        private @Nullable Heartbeat lastHeartbeat;

        Client(Connection connection) {
            this.connection = connection;
        }

        @Override
        public void onMessage(ByteBuf message) {
            Heartbeat heartbeat = Heartbeat.CODEC.decode(message);
            lastHeartbeat = heartbeat;
            sendStatus(heartbeatHandler.apply(heartbeat));
        }

        @Override
        public void onClosed(CloseCause cause) {
            if (lastHeartbeat != null && lastHeartbeat.broker() != null) {
                disconnectHandler.accept(lastHeartbeat.broker());
            }
        }

        void sendStatus(ControllerStatus status) {
            if (connection.isWritable()) {
                ControllerServices.sendMessage(connection, ControllerStatus.CODEC, status);
            }
        }
    }
}
