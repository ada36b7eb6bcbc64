package io.runflat.common.audit;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * The sender of a request.
 *
 * @param principal null before authentication
 * @param address the host and port of its socket, or null for a change that a node's properties file requests
 * @param clientId chosen by a Kafka client, and null for any other sender
 */
public record Caller(
        @Nullable String principal,
        @Nullable String address,
        @Nullable String clientId) {
    public static final String ANONYMOUS_PRINCIPAL = "User:ANONYMOUS";
    public static final Caller PROPERTIES_FILE = new Caller(null, null, null);

    /** A waiting request retains its caller outside of the memory pools. */
    private static final int MAX_CLIENT_ID_LENGTH = 128;

    public Caller {
        if (clientId != null && clientId.length() > MAX_CLIENT_ID_LENGTH) {
            clientId = clientId.substring(0, MAX_CLIENT_ID_LENGTH);
        }
    }

    public static Caller create(@Nullable String principal, @Nullable SocketAddress address) {
        return new Caller(principal, formatAddress(address), null);
    }

    public static String formatAddress(@Nullable SocketAddress address) {
        return address instanceof InetSocketAddress socket && !socket.isUnresolved()
                ? NetUtil.toSocketAddressString(NetUtil.toAddressString(socket.getAddress()), socket.getPort())
                : String.valueOf(address);
    }

    /** Returns the address without its port. */
    public @Nullable String findHost() {
        return address == null ? null : address.substring(0, Math.max(address.lastIndexOf(':'), 0));
    }
}
