package io.runflat.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.cluster.LocalCluster;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class GracefulStopIT {
    private static final String TOPIC = "events";

    /** As in a garbage collection of the producer. */
    private static final long CLIENT_PAUSE_MS = 800;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    /**
     * A stock producer cannot be timed to the close, so a socket sends its requests once the broker has ended its
     * output. Like the Java producer, it then retries them in reverse order.
     */
    @Test
    void javaProducersBatchesThatCrossTheCloseAreStoredInOrder() throws Exception {
        try (LocalCluster cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 3, 1))) {
            JavaClients clients = new JavaClients(cluster.getBootstrapServers());
            clients.createTopic(new NewTopic(TOPIC, Map.of(0, List.of(1, 2, 3))));
            clients.produceValues(TOPIC, List.of("first"), Map.of());
            List<byte[]> requests = List.of(encodeProduce("second"), encodeProduce("third"));

            CompletableFuture<Boolean> stopped;
            try (Socket socket = connectAsJavaClient(cluster, 1)) {
                stopped = CompletableFuture.supplyAsync(() -> cluster.stopNode(1));
                assertThat(socket.getInputStream().read()).isEqualTo(-1);
                Thread.sleep(CLIENT_PAUSE_MS);
                for (byte[] request : requests) {
                    socket.getOutputStream().write(request);
                }
            }
            assertThat(stopped.get()).isTrue();

            try (Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()));
                    Socket socket = connectAsJavaClient(cluster, findLeaderId(admin))) {
                for (byte[] request : requests.reversed()) {
                    socket.getOutputStream().write(request);
                }
                skipResponse(socket);
                skipResponse(socket);
            }
            clients.produceValues(TOPIC, List.of("fourth"), Map.of());
            assertThat(clients.readTopic(TOPIC))
                    .map(ConsumerRecord::value)
                    .containsExactly("first", "second", "third", "fourth");
        }
    }

    private static int findLeaderId(Admin admin) throws Exception {
        TopicDescription topic =
                admin.describeTopics(List.of(TOPIC)).allTopicNames().get().get(TOPIC);
        return topic.partitions().getFirst().leader().id();
    }

    private static Socket connectAsJavaClient(LocalCluster cluster, int brokerId) throws IOException {
        Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), cluster.getNode(brokerId).port());
        var handshake = new ApiVersionsRequestData()
                .setClientSoftwareName("apache-kafka-java")
                .setClientSoftwareVersion("4.4.0");
        socket.getOutputStream().write(HostileRequests.encodeRequest(handshake, 3));
        skipResponse(socket);
        return socket;
    }

    private static void skipResponse(Socket socket) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        input.skipNBytes(input.readInt());
    }

    private static byte[] encodeProduce(String value) {
        var records = MemoryRecords.withRecords(
                Compression.NONE, new SimpleRecord(System.currentTimeMillis(), value.getBytes(UTF_8)));
        var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(TOPIC)
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData().setRecords(records))));
        return HostileRequests.encodeRequest(request, 9);
    }
}
