package io.runflat.integration;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.function.Consumer;

/** Listens on a free loopback port, and serves each connection on a daemon thread of its own. */
final class LoopbackServer implements AutoCloseable {
    private final ServerSocket socket;

    LoopbackServer(Consumer<Socket> connectionHandler) throws IOException {
        socket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        Thread.ofPlatform().daemon().start(() -> acceptConnections(connectionHandler));
    }

    int getPort() {
        return socket.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private void acceptConnections(Consumer<Socket> connectionHandler) {
        try {
            while (true) {
                Socket client = socket.accept();
                Thread.ofPlatform().daemon().start(() -> connectionHandler.accept(client));
            }
        } catch (IOException _) {
            // The server was closed.
        }
    }
}
