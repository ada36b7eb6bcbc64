package io.runflat.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.runflat.common.Endpoint;
import io.runflat.common.MalformedDataException;
import io.runflat.common.Release;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.ConnectionListener.CloseCause;
import io.runflat.transport.ProtocolVersions;
import io.runflat.transport.tls.InternalSecurity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(30)
class NettyTransportTest {
    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    private final NettyEventLoop acceptorLoop = startLoop("acceptor");
    private final NettyEventLoop serviceLoop = startLoop("service");
    private final NettyEventLoop clientLoop = startLoop("client");
    private final NettyTransport server = new NettyTransport("cluster", allocator);
    private final NettyTransport client = new NettyTransport("cluster", allocator);
    private final RecordingListener clientEvents = new RecordingListener();
    private final RecordingListener serverEvents = new RecordingListener();
    private SocketListener socketListener;
    private Endpoint endpoint;

    private static class RecordingListener implements ConnectionListener {
        final BlockingQueue<byte[]> messages = new LinkedBlockingQueue<>();
        final CompletableFuture<CloseCause> closeCause = new CompletableFuture<>();
        final CompletableFuture<Void> writable = new CompletableFuture<>();
        final CompletableFuture<Integer> messageCountAtFirstPart = new CompletableFuture<>();
        volatile String threadName;

        @Override
        public void onPartialMessage() {
            messageCountAtFirstPart.complete(messages.size());
        }

        @Override
        public void onMessage(ByteBuf message) {
            threadName = Thread.currentThread().getName();
            messages.add(ByteBufUtil.getBytes(message));
        }

        @Override
        public void onWritable() {
            writable.complete(null);
        }

        @Override
        public void onClosed(CloseCause cause) {
            closeCause.complete(cause);
        }
    }

    @BeforeEach
    void startServer() throws IOException {
        server.registerService("record", serviceLoop, _ -> serverEvents);
        server.registerService("echo", serviceLoop, connection -> new RecordingListener() {
            @Override
            public void onMessage(ByteBuf message) {
                connection.send(connection.allocateMessage(0).writeBytes(message));
            }
        });
        socketListener = SocketListener.bind(
                new Endpoint("127.0.0.1", 0),
                acceptorLoop,
                List.of(acceptorLoop),
                allocator,
                channel -> server.acceptChannel(channel, _ -> channel.pipeline().addLast(new ByteEchoHandler())));
        endpoint = new Endpoint("127.0.0.1", socketListener.getPort());
    }

    @AfterEach
    void checkNoLeakOrFatalError() {
        List.of(clientLoop, serviceLoop, acceptorLoop).forEach(NettyEventLoop::close);
        assertThat(fatalErrors).isEmpty();
        assertThat(allocator.metric().usedDirectMemory()).isZero();
    }

    @Test
    void echoesMessagesOfAllSizesInOrder() throws Exception {
        Random random = new Random(1);
        List<byte[]> expectedMessages = new ArrayList<>();
        for (int i = 0; i < 300; i++) {
            byte[] message = new byte[random.nextInt(1 << random.nextInt(23))];
            random.nextBytes(message);
            expectedMessages.add(message);
        }
        connect(client, "echo", connection -> expectedMessages.forEach(message -> send(connection, message)));
        for (byte[] expected : expectedMessages) {
            assertThat(clientEvents.messages.take()).isEqualTo(expected);
        }
    }

    @Test
    void pacedMessagesWaitForTheIntervalOrAFullPacket() throws Exception {
        long intervalNanos = TimeUnit.HOURS.toNanos(1);
        Connection connection = connect(client, "record", opened -> send(opened, new byte[1]));
        assertThat(serverEvents.messages.take()).hasSize(1);

        sendPaced(connection, 2, intervalNanos);
        assertThat(serverEvents.messages.poll(100, TimeUnit.MILLISECONDS)).isNull();
        sendPaced(connection, 65_536, intervalNanos);
        assertThat(serverEvents.messages.take()).hasSize(2);
        assertThat(serverEvents.messages.take()).hasSize(65_536);
    }

    @Test
    void pacedMessagesLeaveAfterTheInterval() throws Exception {
        Connection connection = connect(client, "record", _ -> {});

        for (int size = 1; size <= 5; size++) {
            sendPaced(connection, size, TimeUnit.MILLISECONDS.toNanos(20));
            assertThat(serverEvents.messages.take()).hasSize(size);
        }
    }

    private void sendPaced(Connection connection, int sizeBytes, long intervalNanos) {
        clientLoop.execute(
                () -> connection.sendPaced(connection.allocateMessage(sizeBytes).writeZero(sizeBytes), intervalNanos));
    }

    @Test
    void deliversOnTheServiceLoopAfterResolvingAHostName() throws Exception {
        endpoint = new Endpoint("localhost", endpoint.port());
        connect(client, "record", connection -> send(connection, new byte[] {7}));
        assertThat(serverEvents.messages.take()).containsExactly(7);
        assertThat(serverEvents.threadName).isEqualTo("service");
    }

    @Test
    void reportsThePartsOfALargeMessageBeforeItIsComplete() throws Exception {
        connect(client, "record", connection -> send(connection, new byte[16 << 20]));
        assertThat(serverEvents.messages.take()).hasSize(16 << 20);
        assertThat(serverEvents.messageCountAtFirstPart).isCompletedWithValue(0);
    }

    @Test
    void reportsWritableAfterTheQueueDrains() throws Exception {
        CompletableFuture<Boolean> writableAfterSend = new CompletableFuture<>();
        connect(client, "record", connection -> {
            send(connection, new byte[16 << 20]);
            writableAfterSend.complete(connection.isWritable());
        });
        assertThat(writableAfterSend.get()).isFalse();
        clientEvents.writable.get();
        assertThat(serverEvents.messages.take()).hasSize(16 << 20);
    }

    @Test
    void closingNotifiesOnlyThePeer() throws Exception {
        Connection connection = connect(client, "record", opened -> send(opened, new byte[1]));
        serverEvents.messages.take();
        clientLoop.execute(connection::close);
        assertThat(serverEvents.closeCause.get()).isEqualTo(CloseCause.RESET);
        clientLoop.close();
        assertThat(clientEvents.closeCause).isNotDone();
    }

    @Test
    void reportsRefusedWhenNothingListens() throws Exception {
        socketListener.close();
        connect(client, "record", connection -> send(connection, new byte[1]));
        assertThat(clientEvents.closeCause.get()).isEqualTo(CloseCause.REFUSED);
    }

    @Test
    void rejectsAnUnknownService() throws Exception {
        connect(client, "unknown", _ -> {});
        assertThat(clientEvents.closeCause.get()).isEqualTo(CloseCause.RESET);
    }

    @ParameterizedTest
    @CsvSource({"1, 2, 2", "2, 3, 3", "3, 4, 3", "1, 9, 3"})
    void bothEndsUseTheHighestCommonVersion(int lowest, int highest, int expectedVersion) throws Exception {
        CompletableFuture<Integer> serverVersion = startServerWithVersions(2, 3);
        Connection connection =
                connect(createTransport(lowest, highest), "record", opened -> send(opened, new byte[1]));
        serverEvents.messages.take();
        assertThat(serverVersion.get()).isEqualTo(expectedVersion);
        assertThat(CompletableFuture.supplyAsync(connection::getProtocolVersion, clientLoop)
                        .get())
                .isEqualTo(expectedVersion);
        assertThat(CompletableFuture.supplyAsync(connection::getAcceptorClusterVersion, clientLoop)
                        .get())
                .isEqualTo(Release.MAX_CLUSTER_VERSION);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "4, 5", "3, 2"})
    void rejectsARangeWithoutACommonVersion(int lowest, int highest) throws Exception {
        CompletableFuture<Integer> serverVersion = startServerWithVersions(2, 3);
        connect(createTransport(lowest, highest), "record", opened -> send(opened, new byte[1]));
        assertThat(clientEvents.closeCause.get()).isEqualTo(CloseCause.RESET);
        assertThat(serverVersion).isNotDone();
    }

    private NettyTransport createTransport(int lowest, int highest) {
        return new NettyTransport(
                "cluster", allocator, InternalSecurity.PLAINTEXT, new ProtocolVersions(lowest, highest));
    }

    /** Returns the version of the first accepted connection. */
    private CompletableFuture<Integer> startServerWithVersions(int lowest, int highest) throws IOException {
        CompletableFuture<Integer> version = new CompletableFuture<>();
        NettyTransport transport = createTransport(lowest, highest);
        transport.registerService("record", serviceLoop, connection -> {
            version.complete(connection.getProtocolVersion());
            return serverEvents;
        });
        SocketListener listener = SocketListener.bind(
                new Endpoint("127.0.0.1", 0), acceptorLoop, List.of(acceptorLoop), allocator, transport::acceptChannel);
        endpoint = new Endpoint("127.0.0.1", listener.getPort());
        return version;
    }

    @Test
    void rejectsAnotherClusterId() throws Exception {
        connect(new NettyTransport("other", allocator), "record", connection -> send(connection, new byte[1]));
        assertThat(clientEvents.closeCause.get()).isEqualTo(CloseCause.RESET);
        assertThat(serverEvents.messages).isEmpty();
    }

    @Test
    void failsWhenTheHandshakeIsNotCompleted() throws Exception {
        endpoint = new Endpoint(
                "127.0.0.1",
                SocketListener.bind(
                                new Endpoint("127.0.0.1", 0), acceptorLoop, List.of(acceptorLoop), allocator, _ -> {})
                        .getPort());
        connect(client, "record", _ -> {});
        assertThat(clientEvents.closeCause.get()).isEqualTo(CloseCause.FAILED);
    }

    @Test
    void closesTheConnectionWhenTheListenerRejectsAMessage() throws Exception {
        RecordingListener rejectingListener = new RecordingListener() {
            @Override
            public void onMessage(ByteBuf message) {
                throw new MalformedDataException("rejected");
            }
        };
        server.registerService("reject", serviceLoop, _ -> rejectingListener);
        connect(client, "reject", connection -> send(connection, new byte[1]));
        assertThat(rejectingListener.closeCause.get()).isEqualTo(CloseCause.FAILED);
        assertThat(clientEvents.closeCause.get()).isEqualTo(CloseCause.RESET);
    }

    @Test
    void oversizedMessageClosesOnlyItsConnection() throws Exception {
        connect(createTransport(3, 4), "record", opened -> send(opened, new byte[Connection.MAX_MESSAGE_SIZE + 1]));
        assertThat(clientEvents.closeCause.get()).isEqualTo(CloseCause.FAILED);

        connect(createTransport(3, 4), "record", opened -> send(opened, new byte[] {7}));
        assertThat(serverEvents.messages.take()).containsExactly(7);
    }

    @Test
    void closesTheConnectionAfterAChecksumMismatch() throws Exception {
        try (Socket socket = openSocket()) {
            ByteBuf handshake = new Handshake(new ProtocolVersions(3, 3), "cluster", "record").encode(allocator);
            socket.getOutputStream().write(ByteBufUtil.getBytes(handshake));
            handshake.release();
            ByteBuf acceptance = Unpooled.copyShort(3, Release.MAX_CLUSTER_VERSION);
            ByteBuf expectedReply = Unpooled.buffer()
                    .writeInt(acceptance.readableBytes())
                    .writeInt(Frames.computeChecksum(acceptance, 0, acceptance.readableBytes()))
                    .writeBytes(acceptance);
            assertThat(socket.getInputStream().readNBytes(expectedReply.readableBytes()))
                    .isEqualTo(ByteBufUtil.getBytes(expectedReply));
            socket.getOutputStream().write(new byte[] {0, 0, 0, 1, 0, 0, 0, 0, 42});
            assertThat(serverEvents.closeCause.get()).isEqualTo(CloseCause.FAILED);
            assertThat(serverEvents.messages).isEmpty();
        }
    }

    @Test
    void closesTheConnectionAfterAnOversizedHandshake() throws Exception {
        try (Socket socket = openSocket()) {
            socket.getOutputStream().write(new byte[] {(byte) 0xD2, 'F', 'L', 'T', -1, -1});
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void passesAllBytesOfAnotherProtocolToItsHandler() throws Exception {
        byte[] request = {0, 0, 0, 2, 5, 6};
        try (Socket socket = openSocket()) {
            for (byte value : request) {
                socket.getOutputStream().write(value);
            }
            assertThat(socket.getInputStream().readNBytes(request.length)).isEqualTo(request);
        }
    }

    @Test
    void namesTheEndpointThatIsInUse() {
        assertThatThrownBy(() -> SocketListener.bind(endpoint, acceptorLoop, List.of(acceptorLoop), allocator, _ -> {}))
                .isInstanceOf(IOException.class)
                .hasMessageContaining(endpoint.toString());
    }

    private NettyEventLoop startLoop(String threadName) {
        return NettyEventLoop.start(threadName, (_, error) -> fatalErrors.add(error));
    }

    private Socket openSocket() throws IOException {
        return new Socket(InetAddress.getLoopbackAddress(), endpoint.port());
    }

    private Connection connect(NettyTransport transport, String serviceName, Consumer<Connection> firstAction) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            Connection connection = transport.connect(endpoint, serviceName, clientLoop, clientEvents);
                            firstAction.accept(connection);
                            return connection;
                        },
                        clientLoop)
                .join();
    }

    private static void send(Connection connection, byte[] message) {
        connection.send(connection.allocateMessage(message.length).writeBytes(message));
    }

    private static final class ByteEchoHandler extends ChannelInboundHandlerAdapter {
        @Override
        @SuppressWarnings("FutureReturnValueIgnored")
        public void channelRead(ChannelHandlerContext context, Object message) {
            context.writeAndFlush(message);
        }
    }
}
