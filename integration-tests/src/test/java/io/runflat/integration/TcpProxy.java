package io.runflat.integration;

import io.runflat.local.Waits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;

/** Forwards connections to a loopback port. After {@link #blockTraffic} it discards all data. */
final class TcpProxy implements AutoCloseable {
    private final LoopbackServer server;
    private final int targetPort;
    private volatile boolean blocked;
    private volatile Duration delay = Duration.ZERO;

    TcpProxy(int targetPort) throws IOException {
        this.targetPort = targetPort;
        this.server = new LoopbackServer(this::serveConnection);
    }

    int getPort() {
        return server.getPort();
    }

    /** Each read waits this long before its write, in both directions. */
    void setDelay(Duration delay) {
        this.delay = delay;
    }

    void blockTraffic() {
        blocked = true;
    }

    @Override
    public void close() throws IOException {
        server.close();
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
                if (delay.isPositive()) {
                    Waits.sleepFor(delay);
                }
                if (!blocked) {
                    destination.getOutputStream().write(buffer, 0, byteCount);
                }
            }
        } catch (IOException _) {
            // One end has disconnected.
        }
    }
}
