package io.runflat.integration;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** Forwards connections to a loopback port. After {@link #blockTraffic} it discards all data. */
final class TcpProxy implements AutoCloseable {
    private final ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final int targetPort;
    private volatile boolean blocked;

    TcpProxy(int targetPort) throws IOException {
        this.targetPort = targetPort;
        Thread.ofPlatform().daemon().start(this::acceptConnections);
    }

    int getPort() {
        return server.getLocalPort();
    }

    void blockTraffic() {
        blocked = true;
    }

    @Override
    public void close() throws IOException {
        server.close();
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = server.accept();
                Thread.ofPlatform().daemon().start(() -> serveConnection(client));
            }
        } catch (IOException _) {
            // The proxy was closed.
        }
    }

    private void serveConnection(Socket client) {
        try (client;
                Socket target = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
            Thread.ofPlatform().daemon().start(() -> forwardBytes(target, client));
            forwardBytes(client, target);
        } catch (IOException _) {
            // The target is not listening.
        }
    }

    private void forwardBytes(Socket source, Socket destination) {
        try (destination) {
            destination.setTcpNoDelay(true);
            byte[] buffer = new byte[64 * 1024];
            for (int byteCount; (byteCount = source.getInputStream().read(buffer)) >= 0; ) {
                if (!blocked) {
                    destination.getOutputStream().write(buffer, 0, byteCount);
                }
            }
        } catch (IOException _) {
            // One end has disconnected.
        }
    }
}
