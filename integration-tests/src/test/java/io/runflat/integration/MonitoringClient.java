package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.Ports;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;

/** Reads one node's metrics and probes. */
record MonitoringClient(int port) {
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    /**
     * Sets {@code metrics.listener} to a free port for each of {@code nodeIds}, and returns their clients by node ID.
     */
    static Map<Integer, MonitoringClient> configureListeners(ClusterOptions options, List<Integer> nodeIds) {
        Map<Integer, MonitoringClient> clients = new TreeMap<>();
        for (int nodeId : nodeIds) {
            int port = Ports.reservePorts(1);
            clients.put(nodeId, new MonitoringClient(port));
            options.setProperty(node -> node.id() == nodeId, "metrics.listener", ":" + port);
        }
        return clients;
    }

    HttpResponse<String> sendRequest(String method, String path) {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                .method(method, HttpRequest.BodyPublishers.noBody())
                .timeout(JavaClients.TIMEOUT)
                .build();
        return HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
    }

    /** Returns 0 if the port is closed. */
    int getStatusCode(String path) {
        try {
            return sendRequest("GET", path).statusCode();
        } catch (CompletionException _) {
            return 0;
        }
    }

    List<String> listSamples() {
        HttpResponse<String> response = sendRequest("GET", "/metrics");
        assertThat(response.statusCode()).isEqualTo(200);
        return response.body().lines().filter(line -> !line.startsWith("#")).toList();
    }

    /** Sums the samples of {@code name} whose labels contain {@code labelText}. */
    double sumSamples(String name, String labelText) {
        return listSamples().stream()
                .filter(line ->
                        (line.startsWith(name + "{") || line.startsWith(name + " ")) && line.contains(labelText))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }
}
