package io.runflat.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.runflat.common.Endpoint;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(60)
@EnabledOnOs(OS.LINUX)
final class ReceiveQueueTest {
    @AutoClose
    private final NettyEventLoop loop = NettyEventLoop.start("connections");

    private final CompletableFuture<Channel> accepted = new CompletableFuture<>();

    @Test
    void countsTheInputOfASuspendedChannel() throws Exception {
        try (SocketListener listener = SocketListener.bind(
                        new Endpoint("127.0.0.1", 0), loop, List.of(loop), ByteBufAllocator.DEFAULT, channel -> {
                            channel.config().setAutoRead(false);
                            accepted.complete(channel);
                        });
                Socket socket = new Socket(InetAddress.getLoopbackAddress(), listener.getPort())) {
            assertThat(hasUnreadBytes(1)).isFalse();

            socket.getOutputStream().write(new byte[10_000]);
            while (!hasUnreadBytes(10_000)) {
                Thread.sleep(1);
            }

            assertThat(hasUnreadBytes(10_001)).isFalse();
        }
    }

    private boolean hasUnreadBytes(int byteCount) {
        Channel channel = accepted.join();
        return CompletableFuture.supplyAsync(() -> ReceiveQueue.hasUnreadBytes(channel, byteCount), loop)
                .join();
    }
}
