package io.runflat.integration;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.bench.operations.ExternalClient;
import io.runflat.local.Waits;
import io.runflat.local.cluster.ClusterLayout;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import io.runflat.local.cluster.Ports;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * All clients produce and consume at the same time while each broker in turn is killed, so that each loses the leader
 * of every partition and its group coordinator. Broker 1 is then cut off from the controller. The tests check one
 * client's records each, and start new clients beside the isolated broker.
 */
@Timeout(300)
class ClientFailoverIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static final Map<String, ClientRun> runsByTopic = new LinkedHashMap<>();
    private static TcpProxy controllerProxy;
    private static LocalCluster cluster;
    private static JavaClients clients;
    private static Admin admin;
    private static OperatorCommands operator;

    @BeforeAll
    @Timeout(600)
    static void failEachBrokerUnderLoad() throws Exception {
        cluster = startCluster();
        clients = new JavaClients(cluster.getBootstrapServers());
        admin = clients.createAdmin();
        startClients(cluster.getBootstrapServers());
        waitForProgress("before the first kill");
        for (int brokerId : cluster.getBrokerIds()) {
            operator.waitUntilHealthy();
            cluster.killNode(brokerId);
            waitForProgress("while broker " + brokerId + " is down");
            cluster.startNode(brokerId);
        }
        isolateFirstBroker();
        waitForProgress("while broker 1 is isolated");
        runsByTopic.values().forEach(ClientRun::finishInput);
    }

    /** The controller announces an unused port as its address, so that broker 1 reaches it only through the proxy. */
    private static LocalCluster startCluster() throws IOException {
        int unusedPort = Ports.reservePorts(8);
        Node controller = new ClusterLayout(directory, "unused", 3, 1, unusedPort + 1)
                .listNodes().stream()
                        .filter(node -> !node.isBroker())
                        .findFirst()
                        .orElseThrow();
        String voterPrefix = controller.id() + "@" + Node.HOST + ":";
        ClusterOptions options = TestCluster.createOptions(directory, 3, 1)
                .setBasePort(unusedPort + 1)
                .setProperty(Node::isBroker, "offsets.topic.num.partitions", "3")
                .setProperty(node -> !node.isBroker(), "controller.quorum.voters", voterPrefix + unusedPort);
        controllerProxy = new TcpProxy(controller.port());
        options.setProperty(
                node -> node.id() == 1, "controller.quorum.voters", voterPrefix + controllerProxy.getPort());
        options.setProperty("cluster.id", "failover");
        operator = new OperatorCommands(
                directory,
                Files.writeString(
                        directory.resolve("operator.properties"),
                        "cluster.id=failover\ncontroller.quorum.voters=" + voterPrefix + controller.port()));
        return LocalCluster.startCluster(options);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        runsByTopic.values().forEach(ClientRun::close);
        try (LocalCluster started = cluster;
                Admin _ = admin;
                TcpProxy _ = controllerProxy) {
            TestCluster.assertNoNodeHasCrashed(started);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"java-4.4", "java-3.9"})
    void javaClientCrossesFailovers(String topic) throws IOException {
        runsByTopic.get(topic).checkRecords();
    }

    @ParameterizedTest
    @EnumSource
    void externalClientCrossesFailovers(ExternalClient client) throws IOException {
        InstalledClients.requireClient(client);
        runsByTopic.get(client.name()).checkRecords();
    }

    @ParameterizedTest
    @EnumSource
    void newExternalClientBootstrapsPastAnIsolatedBroker(ExternalClient client) throws Exception {
        InstalledClients.requireClient(client);
        String topic = "bootstrap-" + client.name();
        String servers = getBootstrapServersWithIsolatedBroker();
        clients.createTopic(new NewTopic(topic, 1, (short) 2));
        try (ExternalCommand producer = ExternalCommand.startWithInput(
                directory, client.buildProducerCommand(directory, servers, topic, "gzip"))) {
            try (OutputStream input = producer.getInput()) {
                input.write("1 value\n".getBytes(US_ASCII));
            }
            producer.expectExitCode(0);
        }
        assertThat(ExternalCommand.runCommand(directory, client.buildConsumerCommand(directory, servers, topic, 1)))
                .isEqualTo("0 0 1 value\n");
    }

    @Test
    void newJavaClientBootstrapsPastAnIsolatedBroker() throws Exception {
        for (int attempt = 0; attempt < 10; attempt++) {
            try (Admin newAdmin = new JavaClients(getBootstrapServersWithIsolatedBroker()).createAdmin()) {
                assertThat(newAdmin.listTopics().names().get()).contains("java-4.4");
            }
        }
    }

    @Test
    void newSaramaClientBootstrapsPastAnIsolatedBroker() throws Exception {
        SaramaClient.requireInstalled();
        clients.createTopic(new NewTopic("sarama", 1, (short) 2));
        // Sarama shuffles its addresses, so the repetition makes it start with the isolated broker almost always.
        String servers = (cluster.getNode(1).getAddress() + ",").repeat(20) + getBootstrapServersWithIsolatedBroker();

        assertThat(SaramaClient.produceAndConsume(directory, servers, "sarama", 3))
                .containsExactly("0", "1", "2");
    }

    private static void isolateFirstBroker() throws Exception {
        operator.waitUntilHealthy();
        controllerProxy.blockTraffic();
        Node broker = cluster.getNode(1);
        assertThat(Waits.waitUntil(JavaClients.TIMEOUT, () -> rejectsJavaClient(broker)))
                .as("broker 1 refuses ApiVersions")
                .isTrue();
    }

    private static boolean rejectsJavaClient(Node broker) {
        var request = new ApiVersionsRequest.Builder().build((short) 3);
        ByteBuffer frame = request.serializeWithHeader(new RequestHeader(ApiKeys.API_VERSIONS, (short) 3, "probe", 0));
        try (Socket socket = new Socket(InetAddress.ofLiteral(Node.HOST), broker.port())) {
            DataOutputStream output = new DataOutputStream(socket.getOutputStream());
            output.writeInt(frame.remaining());
            output.write(Utils.toArray(frame));
            return socket.getInputStream().read() < 0;
        } catch (SocketException _) {
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the addresses of broker 1, which stays isolated, and of broker 2. */
    private static String getBootstrapServersWithIsolatedBroker() {
        return cluster.getNode(1).getAddress() + "," + cluster.getNode(2).getAddress();
    }

    private static void startClients(String servers) throws Exception {
        String classPath = System.getProperty("java.class.path");
        startJavaClient("java-4.4", classPath);
        startJavaClient("java-3.9", ExternalCommand.getOlderClientClassPath());
        for (ExternalClient client : ExternalClient.values()) {
            if (client.isInstalled()) {
                String topic = client.name();
                runsByTopic.put(
                        topic,
                        new ClientRun(
                                directory,
                                clients,
                                admin,
                                topic,
                                client.buildProducerCommand(directory, servers, topic, "gzip"),
                                client.buildConsumerCommand(directory, servers, topic, Integer.MAX_VALUE)));
            }
        }
    }

    private static void startJavaClient(String topic, String classPath) throws Exception {
        List<?> java = ExternalCommand.buildJavaCommand(classPath, JavaClientProcess.class);
        String servers = cluster.getBootstrapServers();
        runsByTopic.put(
                topic,
                new ClientRun(
                        directory,
                        clients,
                        admin,
                        topic,
                        List.of(java, "produce", servers, topic),
                        List.of(java, "consume", servers, topic)));
    }

    private static void waitForProgress(String phase) {
        Map<ClientRun, Map<TopicPartition, Long>> endOffsets = new LinkedHashMap<>();
        runsByTopic.values().forEach(run -> endOffsets.put(run, run.fetchEndOffsets()));
        endOffsets.forEach((run, offsets) -> run.waitForProgress(offsets, phase));
    }
}
