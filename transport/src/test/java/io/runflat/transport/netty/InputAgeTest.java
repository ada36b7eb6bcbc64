package io.runflat.transport.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.runflat.common.Endpoint;
import io.runflat.common.SocketPollTracker;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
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

    /** One poll of Netty returns at most 4,096 sockets. The loop stalls in a read handler. */
    @Test
    void boundsHoldForMoreReadySocketsThanOnePollReturns() throws Exception {
        int socketCount = 5_000;
        CountDownLatch accepts = new CountDownLatch(socketCount);
        BlockingQueue<Long> earliestTimes = new LinkedBlockingQueue<>();
        List<Socket> sockets = new ArrayList<>();
        try (SocketListener listener = SocketListener.bind(
                new Endpoint("127.0.0.1", 0), loop, List.of(loop), ByteBufAllocator.DEFAULT, channel -> {
                    polls.addSockets(1);
                    accepts.countDown();
                    channel.pipeline().addLast(new SimpleChannelInboundHandler<Object>() {
                        @Override
                        protected void channelRead0(ChannelHandlerContext context, Object message) {
                            long nowNanos = System.nanoTime();
                            if (stallStart.complete(true)) {
                                stallEnd.join();
                            } else {
                                earliestTimes.add(nowNanos - polls.getReadDelayNanos(nowNanos));
                            }
                        }
                    });
                })) {
            while (sockets.size() < socketCount) {
                sockets.add(new Socket(InetAddress.getLoopbackAddress(), listener.getPort()));
            }
            accepts.await();
            sockets.getFirst().getOutputStream().write(1);
            stallStart.join();
            long writeStartNanos = System.nanoTime();
            for (Socket socket : sockets) {
                socket.getOutputStream().write(1);
            }
            Thread.sleep(200);
            stallEnd.complete(true);

            for (int index = 0; index < socketCount; index++) {
                assertThat(earliestTimes.take()).isLessThan(writeStartNanos);
            }
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void outputIsAcknowledgedOnlyByAnOpenSocket() throws Exception {
        CompletableFuture<Channel> accepted = new CompletableFuture<>();
        try (SocketListener listener = SocketListener.bind(
                new Endpoint("127.0.0.1", 0), loop, List.of(loop), ByteBufAllocator.DEFAULT, channel -> {
                    // The channel then stays open after the peer's close.
                    channel.config().setAutoRead(false).setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
                    accepted.complete(channel);
                })) {
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), listener.getPort())) {
                accepted.join()
                        .writeAndFlush(Unpooled.wrappedBuffer(new byte[1]))
                        .sync();
                assertThat(socket.getInputStream().read()).isZero();
                while (!SocketStatistics.isOutputAcknowledged(accepted.join())) {
                    Thread.sleep(1);
                }
            }
            accepted.join().writeAndFlush(Unpooled.wrappedBuffer(new byte[1])).sync();

            assertThat(SocketStatistics.isOutputAcknowledged(accepted.join())).isFalse();
        }
    }

    /** No segment is in flight then. The same holds for output that a local packet filter drops. */
    @Test
    void outputBehindAClosedWindowIsNotAcknowledged() throws Exception {
        CompletableFuture<EpollSocketChannel> accepted = new CompletableFuture<>();
        try (SocketListener listener = SocketListener.bind(
                        new Endpoint("127.0.0.1", 0),
                        loop,
                        List.of(loop),
                        ByteBufAllocator.DEFAULT,
                        channel -> accepted.complete((EpollSocketChannel) channel));
                Socket _ = new Socket(InetAddress.getLoopbackAddress(), listener.getPort())) {
            var _ = accepted.join().writeAndFlush(Unpooled.wrappedBuffer(new byte[1 << 20]));
            EpollTcpInfo info;
            do {
                Thread.sleep(10);
                info = accepted.join().tcpInfo();
            } while (info.unacked() > 0 || info.backoff() == 0);

            assertThat(SocketStatistics.isOutputAcknowledged(accepted.join())).isFalse();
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
