package io.runflat.controller.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.Endpoint;
import io.runflat.control.log.CommittedMetadata;
import io.runflat.control.log.MetadataLog.Position;
import io.runflat.control.protocol.ClientMessage;
import io.runflat.control.protocol.ControllerServices;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import io.runflat.testkit.network.SimulatedNetwork;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestServiceTest {
    private static final long FORMATION_ID = 7;
    private static final Endpoint ENDPOINT = new Endpoint("controller", 9093);

    private final SimulationScheduler scheduler = new SimulationScheduler(1);
    private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    private final CommittedMetadata committed = new CommittedMetadata();
    private final MetadataFeed feed = new MetadataFeed(committed);
    private final List<Long> closedSubscriptionVersions = new ArrayList<>();

    @Test
    void closesTheSubscribersThatRetainTheOldestEvictedEntries() {
        SimulatedProcess process = scheduler.createProcess("controller");
        RequestService service = new RequestService(process.createLoop("main"), feed, (_, _) -> {});
        service.start(network.createTransport(process, ENDPOINT));
        commitEntry(1);

        for (int count = 0; count < 6; count++) {
            subscribeWithoutAcknowledging(committed.getVersion());
            commitEntry(12 << 20);
            service.scheduleFeedFlush();
            scheduler.runForMs(100);
        }

        // The feed has versions 6 and 7, and versions 4 and 5 are within the limit of the evicted entries.
        assertThat(closedSubscriptionVersions).containsExactly(1L, 2L);
    }

    private void commitEntry(int byteCount) {
        long version = committed.getVersion() + 1;
        byte[] entry = CommittedMetadata.encodeEntry(
                ClusterVersion.LATEST,
                /* term= */ 1,
                version,
                List.of(new MetadataRecord.Formation(FORMATION_ID, "x".repeat(byteCount))));
        committed.applyEntry(new Position(1, version), entry);
        feed.addEntry(entry);
    }

    private void subscribeWithoutAcknowledging(long version) {
        SimulatedProcess process = scheduler.createProcess("broker-" + version);
        Connection connection = network.createTransport(process, new Endpoint("broker-" + version, 9092))
                .connect(ENDPOINT, ControllerServices.REQUESTS, process.createLoop("main"), new ConnectionListener() {
                    @Override
                    public void onMessage(ByteBuf message) {}

                    @Override
                    public void onClosed(CloseCause cause) {
                        closedSubscriptionVersions.add(version);
                    }
                });
        ControllerServices.sendMessage(
                connection, ClientMessage.CODEC, new ClientMessage.Subscription(FORMATION_ID, version));
        scheduler.runForMs(100);
    }
}
