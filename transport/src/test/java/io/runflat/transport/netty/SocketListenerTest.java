package io.runflat.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.runflat.common.Endpoint;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class SocketListenerTest {
    private static final int CONNECTION_COUNT = 100;

    @AutoClose
    private final NettyEventLoop acceptorLoop = NettyEventLoop.start("acceptor");

    @AutoClose
    private final NettyEventLoop connectionLoop = NettyEventLoop.start("connections");

    @Test
    void acceptsAllConnectionsOfABurstAtOnePerMillisecond() throws Exception {
        CountDownLatch remainingConnections = new CountDownLatch(CONNECTION_COUNT);
        List<Socket> sockets = new ArrayList<>();
        try (SocketListener listener = SocketListener.bind(
                new Endpoint("127.0.0.1", 0),
                acceptorLoop,
                List.of(connectionLoop),
                /* acceptsPerMs= */ 1,
                ByteBufAllocator.DEFAULT,
                _ -> remainingConnections.countDown())) {
            long startNanos = System.nanoTime();
            for (int count = 0; count < CONNECTION_COUNT; count++) {
                sockets.add(new Socket(InetAddress.getLoopbackAddress(), listener.getPort()));
            }
            remainingConnections.await();

            // The first window's four connections do not wait.
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .isGreaterThanOrEqualTo(Duration.ofMillis(CONNECTION_COUNT - 4));
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }
}
