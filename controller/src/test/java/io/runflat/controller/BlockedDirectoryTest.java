package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.Endpoint;
import io.runflat.lifecycle.BrokerIdentity;
import io.runflat.lifecycle.BrokerLifecycle;
import io.runflat.testkit.SimulatedProcess;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A starting broker with a directory that cannot write its identity, because the volume is full or stalled. */
class BlockedDirectoryTest {
    private final TestCluster cluster = new TestCluster(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void otherDirectoryServes(boolean isOldCopy) {
        TestBroker original = cluster.getBroker(1);
        TestDirectory blocked = original.directory.createCopy();
        blocked.identityWrite = new CompletableFuture<>();
        original.directory.durableSequence = isOldCopy ? 100 : 0;
        cluster.scheduler.runForMs(500);
        cluster.crashBroker(1);
        TestDirectory healthy = cluster.createDirectory();

        cluster.waitUntil(startBroker(healthy, blocked)::isDone, 20_000);
        cluster.scheduler.runForMs(500);

        assertThat(cluster.getImage().brokers().get(1).isHealthy(healthy.id)).isTrue();
        assertThat(cluster.getImage().brokers().get(1).getDirectoryHealth(blocked.id))
                .isEqualTo(DirectoryHealth.FAILED);
        assertThat(blocked.started).isFalse();
    }

    @Test
    void onlyDirectoryStartsOnceItCanWrite() {
        TestDirectory blocked = cluster.createDirectory();
        blocked.identityWrite = new CompletableFuture<>();
        TestBroker broker = cluster.startBroker(2, blocked);
        cluster.scheduler.runForMs(40_000);

        blocked.identityWrite.complete(null);

        cluster.waitUntil(broker.serving::isDone, 1_000);
        assertThat(broker.fatalErrors).isEmpty();
    }

    private CompletableFuture<Void> startBroker(TestDirectory... directories) {
        Endpoint endpoint = new Endpoint("restarted", 9092);
        SimulatedProcess process = cluster.scheduler.createProcess(endpoint.host());
        return new BrokerLifecycle(
                        new BrokerIdentity(1, TestCluster.CLUSTER_ID, null, Map.of(), endpoint, 1),
                        TestCluster.VOTERS,
                        process.createLoop("control"),
                        cluster.network.createTransport(process, endpoint),
                        List.of(directories),
                        List.of(),
                        cluster.scheduler.createRandom(),
                        message -> {
                            throw new AssertionError(message);
                        })
                .start(List.of());
    }
}
