package io.runflat.local.cluster;

import io.runflat.local.CommandException;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Selects loopback ports. A port is unbound while its node starts or is stopped, so this process also binds the UDP
 * port of the same number until it exits. That keeps concurrent test processes apart, whichever user runs them.
 */
public final class Ports {
    /** Keeps the sockets reachable, since garbage collection would close them. */
    private static final List<DatagramSocket> RESERVATIONS = new ArrayList<>();

    private Ports() {}

    /** Returns the first of consecutive ports below the ephemeral range, which no outgoing connection takes. */
    public static synchronized int reservePorts(int portCount) {
        return ThreadLocalRandom.current()
                .ints(100, 10_000, 18_000)
                .filter(first -> IntStream.range(first, first + portCount).allMatch(Ports::isPortFree))
                .filter(first -> tryBindUdpPorts(first, portCount))
                .findFirst()
                .orElseThrow(() -> new CommandException("Found no " + portCount + " consecutive free ports"));
    }

    static boolean isPortFree(int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(InetAddress.ofLiteral(Node.HOST), port));
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private static boolean tryBindUdpPorts(int firstPort, int portCount) {
        List<DatagramSocket> sockets = new ArrayList<>();
        try {
            for (int port = firstPort; port < firstPort + portCount; port++) {
                sockets.add(new DatagramSocket(port, InetAddress.ofLiteral(Node.HOST)));
            }
        } catch (SocketException _) {
            sockets.forEach(DatagramSocket::close);
            return false;
        }
        RESERVATIONS.addAll(sockets);
        return true;
    }
}
