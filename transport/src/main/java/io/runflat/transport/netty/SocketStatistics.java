package io.runflat.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.concurrent.TimeUnit;

/** Reads the kernel's {@code TCP_INFO}. */
public final class SocketStatistics {
    /** The kernel counts in jiffies, of at most this length. */
    private static final long MAX_JIFFY_MS = 10;

    /** By how much a positive result of {@link #getLastInputAgeNanos} can be too low. */
    public static final long MAX_AGE_ERROR_NANOS = TimeUnit.MILLISECONDS.toNanos(2 * MAX_JIFFY_MS);

    private SocketStatistics() {}

    /**
     * Returns a lower bound of the time since the kernel last received data for {@code channel}. It is 0 without epoll.
     */
    public static long getLastInputAgeNanos(Channel channel) {
        if (!(channel instanceof EpollSocketChannel socket) || !socket.isOpen()) {
            return 0;
        }
        try {
            return TimeUnit.MILLISECONDS.toNanos(Math.max(socket.tcpInfo().lastDataRecv() - MAX_JIFFY_MS, 0));
        } catch (ChannelException _) {
            return 0;
        }
    }
}
