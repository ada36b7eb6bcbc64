package io.runflat.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;

/** Reads the kernel's state of a TCP socket. */
public final class SocketStatistics {
    /** The kernel counts in jiffies, of at most this length. */
    private static final long MAX_JIFFY_MS = 10;

    /** By how much a positive result of {@link #getLastInputAgeNanos} can be too low. */
    public static final long MAX_AGE_ERROR_NANOS = TimeUnit.MILLISECONDS.toNanos(2 * MAX_JIFFY_MS);

    private static final int TCP_ESTABLISHED = 1;

    // Offsets in struct tcp_info. Netty's own accessor lacks the last field.
    private static final int STATE_OFFSET = 0;
    private static final int UNACKED_OFFSET = 24;
    private static final int NOTSENT_BYTES_OFFSET = 144;

    private static final RawUnixChannelOption TCP_INFO = new RawUnixChannelOption(
            "TCP_INFO", /* level= */ 6, /* optname= */ 11, NOTSENT_BYTES_OFFSET + Integer.BYTES);

    private SocketStatistics() {}

    /**
     * Returns whether the peer has acknowledged all that the socket has accepted, and has neither closed nor reset the
     * connection. Without epoll, it returns whether {@code channel} is open.
     */
    public static boolean isOutputAcknowledged(Channel channel) {
        if (!(channel instanceof EpollSocketChannel socket) || !socket.isOpen()) {
            return channel.isOpen();
        }
        try {
            ByteBuffer info = socket.config().getOption(TCP_INFO).clear();
            return info.get(STATE_OFFSET) == TCP_ESTABLISHED
                    && info.getInt(UNACKED_OFFSET) == 0
                    && info.getInt(NOTSENT_BYTES_OFFSET) == 0;
        } catch (ChannelException _) {
            return false;
        }
    }

    /** Returns whether the peer has closed or reset the connection. Its input may be unread. False without epoll. */
    public static boolean isClosedByPeer(Channel channel) {
        try {
            return channel instanceof EpollSocketChannel socket
                    && (!socket.isOpen() || socket.tcpInfo().state() != TCP_ESTABLISHED);
        } catch (ChannelException _) {
            return true;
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
