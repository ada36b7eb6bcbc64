package io.runflat.controller.broker;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.control.protocol.ControllerServices;
import io.runflat.metadata.MetadataRecord;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import java.util.Map;
import java.util.TreeMap;

/**
 * Looks for evidence that a broker's process has ended: its port rejects or resets a connection, or another incarnation
 * answers there. A paused or unreachable broker gives no evidence, and is left to the session timeout.
 *
 * <p>The evidence is enough to fence a broker, but it is no proof: a firewall or a route can reject and reset too.
 */
public final class BrokerProber {

    private final Transport transport;
    private final EventLoop loop;
    private final Map<Integer, Connection> probes = new TreeMap<>();

    public BrokerProber(Transport transport, EventLoop loop) {
        this.transport = transport;
        this.loop = loop;
    }

    /** Replaces any running probe of that broker. */
    void startProbe(MetadataRecord.Broker registration, Runnable onProcessEnded) {
        int brokerId = registration.info().id();
        cancelProbe(brokerId);
        ConnectionListener listener = new ConnectionListener() {
            @Override
            public void onMessage(ByteBuf message) {
                cancelProbe(brokerId);
                if (message.readableBytes() != Long.BYTES || message.readLong() != registration.incarnationId()) {
                    onProcessEnded.run();
                }
            }

            @Override
            public void onClosed(CloseCause cause) {
                probes.remove(brokerId);
                if (cause != CloseCause.FAILED) {
                    onProcessEnded.run();
                }
            }
        };
        Connection connection =
                transport.connect(registration.info().internalEndpoint(), ControllerServices.PROBES, loop, listener);
        connection.send(connection.allocateMessage(1).writeByte(0));
        probes.put(brokerId, connection);
    }

    void cancelProbe(int brokerId) {
        Connection connection = probes.remove(brokerId);
        if (connection != null) {
            connection.close();
        }
    }

    void close() {
        probes.values().forEach(Connection::close);
        probes.clear();
    }
}
