package io.runflat.bench.operations;

import io.runflat.local.SystemCommands;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import io.runflat.local.cluster.Ports;
import java.nio.file.Path;
import java.util.Map;

/** A further client listener on every broker, with one self-signed certificate. Replication stays unencrypted. */
record TlsListeners(Map<String, Object> clientSettings) {
    private static final String STORE_PASSWORD = "benchmark";

    static TlsListeners addListeners(LocalCluster cluster, ClusterOptions options) {
        String keyStore = cluster.getDirectory().resolve("broker.p12").toString();
        SystemCommands.runCommand(
                Path.of(System.getProperty("java.home"), "bin", "keytool"),
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=broker",
                "-ext",
                "san=ip:" + Node.HOST,
                "-keystore",
                keyStore,
                "-storepass",
                STORE_PASSWORD);
        int firstPort = Ports.reservePorts(cluster.getBrokerIds().size());
        int port = firstPort;
        for (int brokerId : cluster.getBrokerIds()) {
            Node broker = cluster.getNode(brokerId);
            String listeners = "CLIENT://%s,INTERNAL://%s:%d,TLS://%s:%d"
                    .formatted(broker.getAddress(), Node.HOST, broker.internalPort(), Node.HOST, port++);
            Map.of(
                            "listeners", listeners,
                            "advertised.listeners", listeners,
                            "listener.security.protocol.map",
                                    "CLIENT:PLAINTEXT,INTERNAL:PLAINTEXT,CONTROLLER:PLAINTEXT,TLS:SSL",
                            "ssl.keystore.type", "PKCS12",
                            "ssl.keystore.location", keyStore,
                            "ssl.keystore.password", STORE_PASSWORD)
                    .forEach((key, value) -> options.setProperty(broker::equals, key, value));
        }
        return new TlsListeners(Map.of(
                "bootstrap.servers",
                Node.HOST + ":" + firstPort,
                "security.protocol",
                "SSL",
                "ssl.truststore.type",
                "PKCS12",
                "ssl.truststore.location",
                keyStore,
                "ssl.truststore.password",
                STORE_PASSWORD));
    }
}
