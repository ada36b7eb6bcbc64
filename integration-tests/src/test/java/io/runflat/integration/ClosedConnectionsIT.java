package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Clients that time out close their connections together, while their requests are still in the broker's sockets. */
@Timeout(300)
class ClosedConnectionsIT {
    private static final int BROKER_ID = 1;
    private static final int CONNECTION_COUNT = 1_500;
    private static final int UNREAD_BYTES = 60_000;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void unreadInputDoesNotExhaustTheDirectMemory() throws Exception {
        try (LocalCluster cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 1, 1)
                .addJvmOption(Node::isBroker, "-XX:MaxDirectMemorySize=64m")
                .setProperty(Node::isBroker, "queued.max.request.bytes", "1048576"))) {
            List<Socket> sockets = new ArrayList<>();
            for (int count = 0; count < CONNECTION_COUNT; count++) {
                sockets.add(openConnection(cluster.getNode(BROKER_ID)));
            }
            byte[] framePrefix =
                    ByteBuffer.allocate(UNREAD_BYTES).putInt(2 * UNREAD_BYTES).array();

            cluster.pauseNode(BROKER_ID);
            for (Socket socket : sockets) {
                try (socket) {
                    socket.getOutputStream().write(framePrefix);
                }
            }
            cluster.resumeNode(BROKER_ID);

            new JavaClients(cluster.getBootstrapServers()).createTopic(new NewTopic("events", 1, (short) 1));
            assertThat(cluster.isRunning(BROKER_ID)).isTrue();
            assertThat(cluster.readLog(BROKER_ID)).doesNotContain("MemoryError");
        }
    }

    /** Returns after one ApiVersions exchange, so the broker has started the connection. */
    private static Socket openConnection(Node broker) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), broker.port());
        int headerBytes = 10;
        socket.getOutputStream()
                .write(ByteBuffer.allocate(Integer.BYTES + headerBytes)
                        .putInt(headerBytes)
                        .putShort(ApiKeys.API_VERSIONS.id)
                        .array());
        DataInputStream input = new DataInputStream(socket.getInputStream());
        input.skipNBytes(input.readInt());
        return socket;
    }
}
