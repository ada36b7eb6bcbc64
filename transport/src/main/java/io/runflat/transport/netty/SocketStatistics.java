package io.runflat.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.socket.SocketChannel;
import java.util.concurrent.TimeUnit;

/** Reads the kernel's state of a TCP socket. */
public final class SocketStatistics {
    /** The kernel counts in jiffies, of at most this length. */
    private static final long MAX_JIFFY_MS = 10;

    /** By how much a positive result of {@link #getLastInputAgeNanos} can be too low. */
    public static final long MAX_AGE_ERROR_NANOS = TimeUnit.MILLISECONDS.toNanos(2 * MAX_JIFFY_MS);

    private static final int TCP_ESTABLISHED = 1;

    private SocketStatistics() {}

    /**
     * Returns whether the peer has acknowledged every transmitted segment, and has neither closed nor reset the
     * connection. Without epoll, it returns whether {@code channel} is open.
     */
    public static boolean isOutputAcknowledged(Channel channel) {
        if (!(channel instanceof EpollSocketChannel socket) || !socket.isOpen()) {
            return channel.isOpen();
        }
        try {
            EpollTcpInfo info = socket.tcpInfo();
            return info.state() == TCP_ESTABLISHED && info.unacked() == 0;
        } catch (ChannelException _) {
            return false;
        }
    }

    /** Returns the most input that the kernel currently queues for {@code channel}, or 0 if it is closed. */
    public static int getReceiveBufferBytes(Channel channel) {
        try {
            return channel instanceof SocketChannel socket ? socket.config().getReceiveBufferSize() : 0;
        } catch (ChannelException _) {
            return 0;
        }
    }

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
