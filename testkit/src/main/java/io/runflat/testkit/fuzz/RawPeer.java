package io.runflat.testkit.fuzz;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import io.runflat.testkit.network.SimulatedNetwork;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A node on the simulated network that sends arbitrary bytes. It holds one connection per service name. */
public final class RawPeer {
    private final EventLoop loop;
    private final Transport transport;
    private final Map<String, Connection> connections = new HashMap<>();
    private final Map<String, byte[]> firstMessages = new HashMap<>();

    public RawPeer(SimulationScheduler scheduler, SimulatedNetwork network, Endpoint endpoint) {
        SimulatedProcess process = scheduler.createProcess("raw-peer");
        this.loop = process.createLoop("main");
        this.transport = network.createTransport(process, endpoint);
    }

    public void registerService(String serviceName) {
        transport.registerService(serviceName, loop, connection -> {
            connections.put(serviceName, connection);
            return new Listener(serviceName);
        });
    }

    public void connectIfClosed(Endpoint endpoint, String serviceName) {
        loop.execute(() -> connections.computeIfAbsent(
                serviceName, _ -> transport.connect(endpoint, serviceName, loop, new Listener(serviceName))));
    }

    /** Drops {@code payload} if the service has no open connection. */
    public void sendMessage(String serviceName, byte[] payload) {
        loop.execute(() -> {
            Connection connection = connections.get(serviceName);
            if (connection != null) {
                connection.send(connection.allocateMessage(payload.length).writeBytes(payload));
            }
        });
    }

    public byte @Nullable [] findFirstMessage(String serviceName) {
        return firstMessages.get(serviceName);
    }

    private final class Listener implements ConnectionListener {
        private final String serviceName;

        Listener(String serviceName) {
            this.serviceName = serviceName;
        }

        @Override
        public void onMessage(ByteBuf message) {
            firstMessages.putIfAbsent(serviceName, ByteBufUtil.getBytes(message));
        }

        @Override
        public void onClosed(CloseCause cause) {
            connections.remove(serviceName);
        }
    }
}
