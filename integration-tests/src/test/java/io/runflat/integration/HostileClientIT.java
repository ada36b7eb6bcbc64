package io.runflat.integration;

import static io.runflat.integration.HostileRequests.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A bad request costs at most its own connection, on a broker with a heap of 128 MiB that exits when it runs out. */
@Timeout(300)
class HostileClientIT {
    private static final int CONNECTION_COUNT = 4;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static LocalCluster cluster;
    private static KafkaProducer<String, String> producer;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 1, 1)
                .addJvmOption(_ -> true, "-Xmx128m")
                .setProperty(Node::isBroker, "message.max.bytes", "16000000"));
        JavaClients clients = new JavaClients(cluster.getBootstrapServers());
        clients.createTopic(new NewTopic(TOPIC, 100, (short) 1));
        // No retry may hide a failed send.
        producer = clients.createProducer(Map.of(
                "enable.idempotence",
                false,
                "retries",
                0,
                "request.timeout.ms",
                10_000,
                "delivery.timeout.ms",
                11_000));
    }

    @AfterAll
    static void stopCluster() {
        try (LocalCluster _ = cluster) {
            producer.close();
        }
    }

    @Test
    void closesConnectionThatSendsMalformedFrame() throws Exception {
        for (var request : HostileRequests.createMalformedFrames().entrySet()) {
            assertThat(sendConcurrently(request)).as(request.getKey()).allMatch(Optional::isEmpty);
        }
    }

    @Test
    void rejectsCompressionBombs() throws Exception {
        for (var request : HostileRequests.createCompressionBombs().entrySet()) {
            assertThat(sendConcurrently(request))
                    .as(request.getKey())
                    .extracting(response -> readProduceError(response.orElseThrow()))
                    .isSubsetOf(Errors.MESSAGE_TOO_LARGE, Errors.INVALID_RECORD, Errors.CORRUPT_MESSAGE);
        }
    }

    @Test
    void survivesRequestsWithLargeResponses() throws Exception {
        for (var request : HostileRequests.createAmplifyingRequests().entrySet()) {
            assertThat(sendConcurrently(request)).hasSize(CONNECTION_COUNT);
        }
    }

    @Test
    void retainsNoLargeRequestForAnIdleConnection() throws Exception {
        byte[] request = HostileRequests.encodeWideProduce(1);
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int count = 0; count < 20; count++) {
                sendOnNewConnections(request, 1, sockets);
                readResponse(sockets.getLast());
            }
            assertBrokerServes("idle connections");
        } finally {
            closeSockets(sockets);
        }
    }

    @Test
    void servesWhileManyLargeFramesAreIncomplete() throws Exception {
        byte[] start = ByteBuffer.allocate(1_000).putInt(100_000_000).array();
        List<Socket> sockets = new ArrayList<>();
        try {
            sendOnNewConnections(start, 200, sockets);
            assertBrokerServes("incomplete frames");
        } finally {
            closeSockets(sockets);
        }
    }

    /** Returns each connection's response, which is empty if the broker closed the connection instead. */
    private static List<Optional<byte[]>> sendConcurrently(Map.Entry<String, byte[]> request) throws Exception {
        List<Socket> sockets = new ArrayList<>();
        List<Optional<byte[]>> responses = new ArrayList<>();
        try {
            sendOnNewConnections(request.getValue(), CONNECTION_COUNT, sockets);
            for (Socket socket : sockets) {
                responses.add(readResponse(socket));
            }
        } finally {
            closeSockets(sockets);
        }
        assertBrokerServes(request.getKey());
        return responses;
    }

    private static void sendOnNewConnections(byte[] bytes, int count, List<Socket> sockets) throws IOException {
        Node broker =
                cluster.getNodes().stream().filter(Node::isBroker).findFirst().orElseThrow();
        for (int index = 0; index < count; index++) {
            Socket socket = new Socket(InetAddress.getLoopbackAddress(), broker.port());
            sockets.add(socket);
            socket.setSoTimeout((int) JavaClients.TIMEOUT.toMillis());
            socket.getOutputStream().write(bytes);
        }
    }

    private static Optional<byte[]> readResponse(Socket socket) throws IOException {
        try {
            DataInputStream input = new DataInputStream(socket.getInputStream());
            return Optional.of(input.readNBytes(input.readInt()));
        } catch (EOFException | SocketException _) {
            return Optional.empty();
        }
    }

    private static void closeSockets(List<Socket> sockets) throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    private static Errors readProduceError(byte[] response) {
        ByteBuffer body = ByteBuffer.wrap(response).position(Integer.BYTES);
        ProduceResponseData data = new ProduceResponseData(new ByteBufferAccessor(body), (short) 7);
        return Errors.forCode(data.responses()
                .iterator()
                .next()
                .partitionResponses()
                .getFirst()
                .errorCode());
    }

    private static void assertBrokerServes(String description) throws IOException {
        assertThat(producer.send(new ProducerRecord<>(TOPIC, 0, null, description)))
                .as("produce after %s%n%s", description, cluster.readLog(1))
                .succeedsWithin(JavaClients.TIMEOUT);
        TestCluster.assertNoNodeHasCrashed(cluster);
    }
}
