package io.runflat.testkit.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.Endpoint;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
    private static final Endpoint CLIENT = new Endpoint("client", 1);
    private static final Endpoint SERVER = new Endpoint("server", 1);

    private final SimulationScheduler scheduler = new SimulationScheduler(1);
    private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    private final SimulatedProcess client = scheduler.createProcess("client");
    private final Transport transport = network.createTransport(client, CLIENT);
    private final List<String> clientEvents = new ArrayList<>();
    private final List<String> serverEvents = new ArrayList<>();
    private final SimulatedProcess server = startServer();

    @Test
    void blockedLinkHoldsMessagesAndAppliesBackpressure() {
        network.setWritabilityLimit(10);
        Connection connection = connectTo("echo");
        network.blockLink(CLIENT, SERVER);
        sendValues(connection, 1, 2, 3);
        assertThat(serverEvents).isEmpty();
        assertThat(connection.isWritable()).isFalse();

        network.unblockAllLinks();
        scheduler.runForMs(10);
        assertThat(serverEvents).containsExactly("1", "2", "3");
        assertThat(clientEvents).containsExactly("connected", "writable");
        assertThat(client.getAllocatedBytes() + server.getAllocatedBytes()).isZero();
    }

    @Test
    void crashResetsConnectionsAndRejectsNewOnes() {
        connectTo("echo");
        server.crash();
        scheduler.runForMs(10);
        connectTo("echo");

        assertThat(clientEvents).containsExactly("connected", "RESET", "REFUSED");
    }

    @Test
    void powerLossIsNoticedOnlyBySendingToTheRestartedHost() {
        Connection connection = connectTo("echo");
        server.losePower();
        scheduler.runForMs(5_000);
        startServer();
        scheduler.runForMs(5_000);
        assertThat(clientEvents).containsExactly("connected");

        sendValues(connection, 1);
        assertThat(clientEvents).containsExactly("connected", "RESET");
        assertThat(serverEvents).isEmpty();
    }

    @Test
    void unknownServiceResetsAndUnreachableHostTimesOut() {
        connectTo("unknown");
        server.losePower();
        connectTo("echo");
        scheduler.runForMs(5_000);

        assertThat(clientEvents).containsExactly("RESET", "FAILED");
    }

    private SimulatedProcess startServer() {
        SimulatedProcess process = scheduler.createProcess("server");
        network.createTransport(process, SERVER)
                .registerService("echo", process.createLoop("main"), _ -> new RecordingListener(serverEvents));
        return process;
    }

    private Connection connectTo(String service) {
        Connection connection =
                transport.connect(SERVER, service, client.createLoop("main"), new RecordingListener(clientEvents));
        scheduler.runForMs(10);
        return connection;
    }

    private void sendValues(Connection connection, int... values) {
        for (int value : values) {
            connection.send(connection.allocateMessage(Integer.BYTES).writeInt(value));
        }
        scheduler.runForMs(10);
    }

    private record RecordingListener(List<String> events) implements ConnectionListener {
        @Override
        public void onConnected() {
            events.add("connected");
        }

        @Override
        public void onMessage(ByteBuf message) {
            events.add(Integer.toString(message.readInt()));
        }

        @Override
        public void onWritable() {
            events.add("writable");
        }

        @Override
        public void onClosed(CloseCause cause) {
            events.add(cause.name());
        }
    }
}
