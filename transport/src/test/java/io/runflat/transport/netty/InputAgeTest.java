package io.runflat.transport.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.runflat.common.Endpoint;
import io.runflat.common.SocketPollTracker;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class InputAgeTest {
    private record Arrival(long earliestNanos, long latestNanos) {}

    @AutoClose
    private final NettyEventLoop loop = NettyEventLoop.start("connections");

    @AutoClose
    private final SocketPollTracker polls = new SocketPollTracker(loop);

    private final CompletableFuture<Boolean> stallStart = new CompletableFuture<>();
    private final CompletableFuture<Boolean> stallEnd = new CompletableFuture<>();
    private final CompletableFuture<Arrival> arrival = new CompletableFuture<>();

    @Test
    void boundsContainTheArrivalOfInputAtAStalledLoop() throws Exception {
        try (SocketListener listener = SocketListener.bind(
                        new Endpoint("127.0.0.1", 0),
                        loop,
                        List.of(loop),
                        ByteBufAllocator.DEFAULT,
                        channel -> channel.pipeline().addLast(new StallingHandler()));
                Socket socket = new Socket(InetAddress.getLoopbackAddress(), listener.getPort())) {
            stallStart.join();
            long writeStartNanos = System.nanoTime();
            socket.getOutputStream().write(1);
            Thread.sleep(200);
            stallEnd.complete(true);

            assertThat(arrival.join().earliestNanos()).isLessThan(writeStartNanos);
            // The kernel's tick count can lag on a machine that is starved of CPU.
            assertThat(arrival.join().latestNanos()).isGreaterThan(writeStartNanos - MILLISECONDS.toNanos(100));
        }
    }

    private final class StallingHandler extends SimpleChannelInboundHandler<Object> {
        @Override
        public void channelActive(ChannelHandlerContext context) {
            loop.execute(() -> {
                stallStart.complete(true);
                stallEnd.join();
            });
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Object message) {
            long ageNanos = SocketStatistics.getLastInputAgeNanos(context.channel());
            long nowNanos = System.nanoTime();
            arrival.complete(new Arrival(nowNanos - polls.getReadDelayNanos(nowNanos), nowNanos - ageNanos));
        }
    }
}
