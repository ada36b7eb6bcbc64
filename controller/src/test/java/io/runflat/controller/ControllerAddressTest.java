package io.runflat.controller;

import static io.runflat.controller.TestCluster.FIRST_CONTROLLER;
import static io.runflat.controller.TestCluster.SECOND_CONTROLLER;
import static io.runflat.controller.TestCluster.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.Endpoint;
import io.runflat.control.protocol.ControllerStatus;
import io.runflat.lifecycle.ClusterObserver;
import io.runflat.testkit.SimulatedProcess;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControllerAddressTest {
    private final TestCluster cluster = new TestCluster(1);

    @Test
    void findsActiveControllerWhoseFormerAddressBelongsToAnother() {
        SortedMap<Integer, Endpoint> outdatedVoters = new TreeMap<>(VOTERS);
        outdatedVoters.put(FIRST_CONTROLLER, VOTERS.get(SECOND_CONTROLLER));

        ClusterObserver observer = startObserver(outdatedVoters);

        assertThat(observer.getClient().getActiveControllerId()).isEqualTo(FIRST_CONTROLLER);
        assertThat(observer.findStatus(FIRST_CONTROLLER).role()).isEqualTo(ControllerStatus.Role.ACTIVE);
    }

    @ParameterizedTest
    @ValueSource(ints = {FIRST_CONTROLLER, SECOND_CONTROLLER})
    void followsControllersThatTheConfigurationOmits(int configuredId) {
        ClusterObserver observer = startObserver(new TreeMap<>(Map.of(configuredId, VOTERS.get(configuredId))));
        assertThat(observer.getClient().getActiveControllerId()).isEqualTo(FIRST_CONTROLLER);

        cluster.electController(SECOND_CONTROLLER);
        cluster.scheduler.runForMs(1_000);

        assertThat(observer.getClient().getActiveControllerId()).isEqualTo(SECOND_CONTROLLER);
    }

    private ClusterObserver startObserver(SortedMap<Integer, Endpoint> voters) {
        SimulatedProcess process = cluster.scheduler.createProcess("observer");
        ClusterObserver observer = new ClusterObserver(
                voters,
                process.createLoop("main"),
                cluster.network.createTransport(process, new Endpoint("observer", 1)));
        observer.getClient().start();
        cluster.scheduler.runForMs(1_000);
        return observer;
    }
}
