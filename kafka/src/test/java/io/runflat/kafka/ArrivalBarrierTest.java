package io.runflat.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.kafka.security.SecurityConfig;
import io.runflat.testkit.SimulatedEventLoop;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A stalled shard would date its clients' next requests before a change that another shard acknowledges. */
class ArrivalBarrierTest {
    /** Only a broker with authorization serves the group APIs. */
    @AutoClose
    private final TestBroker broker =
            new TestBroker(new SecurityConfig(Map.of(), true, Set.of(), false, null, SecurityConfig.Limits.DEFAULTS));

    private final SimulatedEventLoop otherLoop =
            (SimulatedEventLoop) broker.getShards().getLast().getLoop();

    @Test
    void punctualShardsDelayNoImage() {
        for (int timeMs = 0; timeMs < 100; timeMs++) {
            broker.scheduler.runForMs(1);
            assertThat(applyImage()).isDone();
        }
    }

    @Test
    void imageIsAppliedOnlyAfterAStalledShardHasPolled() {
        stallOtherLoop();
        CompletableFuture<Boolean> application = applyImage();
        broker.scheduler.runForMs(200);
        assertThat(application).isNotDone();

        otherLoop.setStalled(false);

        assertThat(broker.scheduler.tryRunUntil(application::isDone, 50)).isTrue();
    }

    @Test
    void changeOfOffsetsIsAcknowledgedOnlyAfterAStalledShardHasPolled() {
        TestClient client = broker.connectClient();
        stallOtherLoop();
        client.sendRequest(new DeleteGroupsRequestData(), 2);
        assertThat(client.hasResponseWithin(200)).isFalse();

        otherLoop.setStalled(false);

        assertThat(client.hasResponseWithin(50)).isTrue();
    }

    private void stallOtherLoop() {
        otherLoop.setStalled(true);
        broker.scheduler.runForMs(200);
    }

    private CompletableFuture<Boolean> applyImage() {
        CompletableFuture<Boolean> application = new CompletableFuture<>();
        broker.server.getMetadataListener().applyImage(broker.getImage(), () -> application.complete(true));
        return application;
    }
}
