package io.runflat.transport.multiplex;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.common.MalformedDataException;
import io.runflat.testkit.SimulatedEventLoop;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import io.runflat.testkit.network.SimulatedNetwork;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.ConnectionListener.CloseCause;
import io.runflat.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class MultiplexerTest {
    private static final Endpoint CLIENT = new Endpoint("client", 1);
    private static final Endpoint SERVER = new Endpoint("server", 1);
    private static final int MALFORMED_VALUE = -1;

    private final SimulationScheduler scheduler = new SimulationScheduler(1);
    private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    private final SimulatedProcess clientProcess = scheduler.createProcess("client");
    private final SimulatedProcess serverProcess = scheduler.createProcess("server");
    private final List<SimulatedEventLoop> clientLoops = createLoops(clientProcess, 3);
    private final List<SimulatedEventLoop> serverLoops = createLoops(serverProcess, 2);
    private final Multiplexer client = new Multiplexer(1, new CountingTransport(), clientLoops);
    private final Multiplexer server = new Multiplexer(2, network.createTransport(serverProcess, SERVER), serverLoops);
    private final List<RecordingListener> acceptedListeners = new ArrayList<>();
    private int socketCount;

    MultiplexerTest() {
        for (int index = 0; index < serverLoops.size(); index++) {
            EventLoop loop = serverLoops.get(index);
            server.registerService("echo/" + index, loop, connection -> {
                RecordingListener listener = new RecordingListener(loop, /* echoes= */ true);
                listener.connection = connection;
                acceptedListeners.add(listener);
                return listener;
            });
        }
    }

    @AfterEach
    void checkNoLeak() {
        scheduler.runForMs(1_000);
        assertThat(clientProcess.getAllocatedBytes() + serverProcess.getAllocatedBytes())
                .isZero();
    }

    @Test
    void connectionsOfDifferentLoopsShareOneSocketAndKeepTheirOrder() {
        List<RecordingListener> listeners = IntStream.range(0, 6)
                .mapToObj(index -> connect(index % 3, "echo/" + index % 2))
                .toList();
        for (int value = 0; value < 600; value++) {
            listeners.get(value % 6).sendValue(value, 0);
        }
        scheduler.runForMs(100);

        assertThat(socketCount).isOne();
        for (int index = 0; index < 6; index++) {
            assertThat(listeners.get(index).connected).isTrue();
            assertThat(listeners.get(index).values)
                    .isEqualTo(IntStream.iterate(index, value -> value < 600, value -> value + 6)
                            .boxed()
                            .toList());
        }
    }

    @Test
    void closeMalformedMessageAndUnknownServiceEachEndOnlyOneConnection() {
        RecordingListener remaining = connect(0, "echo/0");
        RecordingListener closed = connect(1, "echo/0");
        RecordingListener malformed = connect(2, "echo/0");
        RecordingListener unknown = connect(0, "unknown");
        scheduler.runForMs(100);
        closed.sendValue(1, 0);
        closed.connection.close();
        malformed.sendValue(MALFORMED_VALUE, 0);
        scheduler.runForMs(100);
        remaining.sendValue(2, 0);
        connect(1, "echo/1");
        scheduler.runForMs(100);

        assertThat(List.of(remaining, closed, malformed, unknown))
                .extracting(listener -> listener.closeCause)
                .containsExactly(null, null, CloseCause.RESET, CloseCause.RESET);
        assertThat(acceptedListeners)
                .extracting(listener -> listener.closeCause)
                .containsExactly(null, CloseCause.RESET, CloseCause.FAILED, null);
        assertThat(closed.values).isEmpty();
        assertThat(remaining.values).containsExactly(2);
        assertThat(socketCount).isOne();
    }

    @Test
    void lostSocketClosesAllConnectionsAndIsNotUsedAgain() {
        List<RecordingListener> listeners = List.of(connect(0, "echo/0"), connect(1, "echo/1"));
        scheduler.runForMs(100);
        serverProcess.crash();
        scheduler.runForMs(100);
        RecordingListener later = connect(2, "echo/0");
        scheduler.runForMs(100);

        assertThat(listeners).allMatch(listener -> listener.closeCause == CloseCause.RESET);
        assertThat(later.closeCause).isEqualTo(CloseCause.REFUSED);
    }

    @Test
    void connectionAfterATimeoutDoesNotUseTheSilentSocket() {
        RecordingListener timedOut = connect(0, "echo/0");
        connect(1, "echo/1");
        scheduler.runForMs(5_000);
        timedOut.connection.close();
        scheduler.runForMs(40);

        connect(0, "echo/0");

        assertThat(socketCount).isEqualTo(2);
    }

    @Test
    void connectionBehindAnotherOnesLargeMessageSeesProgress() {
        RecordingListener large = connect(0, "echo/0");
        connect(1, "echo/1");
        scheduler.runForMs(100);
        network.setConnectionRate(CLIENT, 10_000);
        large.sendValue(1, 50_000);
        scheduler.runForMs(4_000);

        assertThat(acceptedListeners).hasSize(2).allMatch(listener -> listener.partialMessageCount >= 6);
    }

    private RecordingListener connect(int loopIndex, String serviceName) {
        RecordingListener listener = new RecordingListener(clientLoops.get(loopIndex), /* echoes= */ false);
        listener.connection =
                client.connect(new Multiplexer.Peer(2, SERVER, 1, 2), serviceName, listener.loop, listener);
        return listener;
    }

    private static List<SimulatedEventLoop> createLoops(SimulatedProcess process, int loopCount) {
        return IntStream.range(0, loopCount)
                .mapToObj(index -> process.createLoop("shard-" + index))
                .toList();
    }

    private static final class RecordingListener implements ConnectionListener {
        final EventLoop loop;
        final boolean echoes;
        final List<Integer> values = new ArrayList<>();
        Connection connection;
        CloseCause closeCause;
        boolean connected;
        int partialMessageCount;

        RecordingListener(EventLoop loop, boolean echoes) {
            this.loop = loop;
            this.echoes = echoes;
        }

        void sendValue(int value, int paddingBytes) {
            connection.send(
                    connection.allocateMessage(0).writeZero(paddingBytes).writeInt(value));
        }

        @Override
        public void onConnected() {
            connected = true;
        }

        @Override
        public void onMessage(ByteBuf message) {
            assertThat(SimulatedEventLoop.getCurrent()).isSameAs(loop);
            int value = message.getInt(message.writerIndex() - Integer.BYTES);
            if (value == MALFORMED_VALUE) {
                throw new MalformedDataException("Invalid value: value=" + value);
            }
            values.add(value);
            if (echoes) {
                sendValue(value, 0);
            }
        }

        @Override
        public void onPartialMessage() {
            partialMessageCount++;
        }

        @Override
        public void onClosed(CloseCause cause) {
            assertThat(closeCause).isNull();
            closeCause = cause;
        }
    }

    private final class CountingTransport implements Transport {
        private final Transport delegate = network.createTransport(clientProcess, CLIENT);

        @Override
        public Connection connect(Endpoint endpoint, String serviceName, EventLoop loop, ConnectionListener listener) {
            socketCount++;
            return delegate.connect(endpoint, serviceName, loop, listener);
        }

        @Override
        public void registerService(
                String serviceName, EventLoop loop, Function<Connection, ConnectionListener> acceptor) {
            delegate.registerService(serviceName, loop, acceptor);
        }
    }
}
