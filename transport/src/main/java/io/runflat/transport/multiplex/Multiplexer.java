package io.runflat.transport.multiplex;

import io.runflat.common.Checks;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Carries the connections of all of a node's loops to one peer over one socket, so that the messages of a cycle share a
 * system call and a packet. The services must limit their unprocessed bytes, since the socket is always read.
 * Thread-safe.
 */
public final class Multiplexer {
    /**
     * @param epoch identifies the process, because a socket to a lost one may stay half-open
     * @param loopCount the count of loops that the peer has passed to its multiplexer
     */
    public record Peer(int nodeId, Endpoint endpoint, long epoch, int loopCount) {}

    record Service(EventLoop loop, Function<Connection, ConnectionListener> acceptor) {}

    private final int nodeId;
    private final Transport transport;
    private final List<? extends EventLoop> loops;
    private final Map<String, Service> services = new ConcurrentHashMap<>();
    private final Map<Peer, SharedSocket> outboundSockets = new ConcurrentHashMap<>();

    /** The sockets of different peers and directions are spread over {@code loops}. */
    public Multiplexer(int nodeId, Transport transport, List<? extends EventLoop> loops) {
        this.nodeId = nodeId;
        this.transport = transport;
        this.loops = loops;
        for (int index = 0; index < loops.size(); index++) {
            EventLoop loop = loops.get(index);
            transport.registerService(
                    getServiceName(index), loop, connection -> SharedSocket.accept(loop, connection, services::get));
        }
    }

    public static String getServiceName(int loopIndex) {
        return "multiplex/" + loopIndex;
    }

    /** See {@link Transport#connect}. */
    public Connection connect(Peer peer, String serviceName, EventLoop loop, ConnectionListener listener) {
        return outboundSockets.computeIfAbsent(peer, this::openSocket).openConnection(serviceName, loop, listener);
    }

    /** See {@link Transport#registerService}. */
    public void registerService(String serviceName, EventLoop loop, Function<Connection, ConnectionListener> acceptor) {
        Service previous = services.putIfAbsent(serviceName, new Service(loop, acceptor));
        Checks.checkState(previous == null, "Service is already registered: serviceName=%s", serviceName);
    }

    private SharedSocket openSocket(Peer peer) {
        EventLoop loop = loops.get(Math.floorMod(peer.nodeId() + loops.size() / 2, loops.size()));
        String serviceName = getServiceName(Math.floorMod(nodeId, peer.loopCount()));
        return SharedSocket.connect(
                loop,
                listener -> transport.connect(peer.endpoint(), serviceName, loop, listener),
                socket -> outboundSockets.remove(peer, socket));
    }
}
