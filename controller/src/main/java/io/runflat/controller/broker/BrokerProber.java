package io.runflat.controller.broker;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import io.runflat.controller.protocol.ControllerServices;
import io.runflat.metadata.MetadataRecord;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import java.util.Map;
import java.util.TreeMap;

/**
 * Looks for evidence that a broker's process has ended: its port refuses or resets a connection, or another incarnation
 * answers there. A paused or unreachable broker gives no evidence, and is left to the session timeout.
 *
 * <p>A reset is not certain, since the network can cause one too. So the probe repeats while it is reset.
 */
public final class BrokerProber {
    private static final long RETRY_DELAY_MS = 200;

    interface Listener {
        void onProcessEnded(boolean isCertain);
    }

    private final Transport transport;
    private final EventLoop loop;
    private final Map<Integer, Connection> probes = new TreeMap<>();
    private final Map<Integer, ScheduledTask> retries = new TreeMap<>();

    public BrokerProber(Transport transport, EventLoop loop) {
        this.transport = transport;
        this.loop = loop;
    }

    /** Replaces any running probe of that broker. */
    void startProbe(MetadataRecord.Broker registration, Listener resultListener) {
        int brokerId = registration.info().id();
        cancelProbe(brokerId);
        ConnectionListener listener = new ConnectionListener() {
            @Override
            public void onMessage(ByteBuf message) {
                cancelProbe(brokerId);
                if (message.readableBytes() != Long.BYTES || message.readLong() != registration.incarnationId()) {
                    resultListener.onProcessEnded(true);
                }
            }

            @Override
            public void onClosed(CloseCause cause) {
                probes.remove(brokerId);
                if (cause != CloseCause.FAILED) {
                    resultListener.onProcessEnded(cause == CloseCause.REFUSED);
                }
                if (cause == CloseCause.RESET) {
                    retries.put(
                            brokerId, loop.scheduleMs(RETRY_DELAY_MS, () -> startProbe(registration, resultListener)));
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
        ScheduledTask retry = retries.remove(brokerId);
        if (retry != null) {
            retry.cancel();
        }
    }

    void close() {
        probes.values().forEach(Connection::close);
        probes.clear();
        retries.values().forEach(ScheduledTask::cancel);
        retries.clear();
    }
}
