package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.Endpoint;
import io.runflat.control.log.VersionStamp;
import io.runflat.lifecycle.BrokerIdentity;
import io.runflat.lifecycle.BrokerLifecycle;
import io.runflat.lifecycle.MetadataListener;
import io.runflat.metadata.ClusterImage;
import io.runflat.storage.DataDirectory;
import io.runflat.testkit.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A process with the production {@link BrokerLifecycle} and no replicas. The test sends their requests. */
final class TestBroker {
    final Endpoint endpoint;
    final TestDirectory directory;
    final SimulatedProcess process;
    final BrokerLifecycle lifecycle;
    final CompletableFuture<Void> serving;
    final List<String> fatalErrors = new ArrayList<>();
    private final int brokerId;
    private long lastVersion;
    private long leaseExpiryNanos;
    long applyDelayMs;

    TestBroker(TestCluster cluster, int brokerId, String clusterId, Endpoint endpoint, TestDirectory directory) {
        this.brokerId = brokerId;
        this.endpoint = endpoint;
        this.directory = directory;
        process = cluster.scheduler.createProcess(endpoint.host());
        lifecycle = new BrokerLifecycle(
                new BrokerIdentity(
                        brokerId,
                        clusterId,
                        cluster.getRack(brokerId),
                        Map.of("PLAINTEXT", endpoint),
                        endpoint,
                        1,
                        cluster.brokerHeapBytes,
                        cluster.brokerTopicDefaults,
                        cluster.acceptedMetadataVersion,
                        cluster.bootstrapUser),
                TestCluster.VOTERS,
                process.createLoop("control"),
                cluster.network.createTransport(process, endpoint),
                Stream.<DataDirectory>concat(Stream.of(directory), cluster.extraDirectories.stream())
                        .toList(),
                cluster.unopenedDirectoryIndexes,
                cluster.scheduler.createRandom(),
                fatalErrors::add);
        leaseExpiryNanos = process.getMonotonicNanos();
        serving = lifecycle.start(List.of(new MetadataListener() {
            @Override
            public void applyImage(ClusterImage image, Runnable onApplied) {
                checkListenerContract(image);
                cluster.scheduler.scheduleMs(applyDelayMs, onApplied);
            }

            @Override
            public void renewLease(long expiryNanos, long durationNanos) {
                leaseExpiryNanos = expiryNanos;
            }
        }));
    }

    boolean hasLease() {
        return process.getMonotonicNanos() - leaseExpiryNanos < 0;
    }

    private void checkListenerContract(ClusterImage image) {
        assertThat(image.version()).isGreaterThan(lastVersion);
        if (directory.health != DirectoryHealth.FAILED) {
            assertThat(VersionStamp.fromStoredValue(directory.metadataVersion).version())
                    .isEqualTo(image.version());
        }
        assertThat(image.brokers().get(brokerId).epoch()).isEqualTo(getEpoch());
        assertThat(directory.started).isTrue();
        lastVersion = image.version();
    }

    long getEpoch() {
        return lifecycle.getBrokerEpoch();
    }
}
