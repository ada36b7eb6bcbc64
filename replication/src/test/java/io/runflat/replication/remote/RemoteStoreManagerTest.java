package io.runflat.replication.remote;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.common.TopicId;
import io.runflat.control.protocol.AlterTopicConfigsRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.control.protocol.ReportRemoteStoreRequest;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.TopicConfig;
import io.runflat.storage.remote.RemoteConfig;
import io.runflat.storage.remote.RemoteStorage;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import io.runflat.testkit.store.SimulatedObjectStore;
import io.runflat.testkit.store.SimulatedObjectStore.Condition;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** One broker. The test acts as the controller. */
class RemoteStoreManagerTest implements ControllerChannel {
    private static final TopicId TOPIC_ID = new TopicId(1, 2);
    private static final String CLUSTER_PREFIX = "cluster/0000000000000000/";
    private static final String OBJECT_KEY = CLUSTER_PREFIX + TOPIC_ID + "/0/data/object";
    private static final String OTHER_KEY = CLUSTER_PREFIX + new TopicId(1, 3) + "/0/data/object";
    private static final String TOMBSTONE_KEY = CLUSTER_PREFIX + "deleted/" + TOPIC_ID;
    private static final long TWO_SWEEPS_MS =
            2 * RemoteConfig.SMALL.collectionTimes().sweepIntervalMs();

    private final SimulationScheduler scheduler = new SimulationScheduler(1);
    private final SimulatedObjectStore store = new SimulatedObjectStore(scheduler);
    private final SimulatedProcess process = scheduler.createProcess("broker");
    private final EventLoop loop = process.createLoop("control");
    private final RemoteStorage storage = new RemoteStorage(
            store.createClient(process),
            RemoteConfig.SMALL,
            loop,
            process.getAllocator(),
            process,
            scheduler.createRandom());
    private final RemoteStoreManager manager = new RemoteStoreManager(1, "cluster", storage, loop, this);
    private final MetadataState state = new MetadataState();
    private long version;

    private void startBroker() {
        registerBroker();
        scheduler.runUntil(() -> state.getRemoteStorage().storeId() != null, 1_000);
        store.getObjects().putAll(Map.of(OBJECT_KEY, new byte[1], OTHER_KEY, new byte[1]));
    }

    private void registerBroker() {
        state.applyRecord(new MetadataRecord.ClusterVersionChange(ClusterVersion.LATEST));
        applyRecord(new MetadataRecord.Broker(
                new BrokerInfo(1, 1, null, Map.of(), new Endpoint("broker", 1), 1, List.of(), false, false),
                1,
                List.of()));
    }

    private void applyRecord(MetadataRecord record) {
        state.applyRecord(record);
        manager.applyImage(state.createImage(++version), () -> {});
    }

    @Override
    public <R> void send(ControllerRequest<R> request, long timeoutMs, EventLoop callbackLoop, Consumer<R> callback) {
        if (!(request instanceof ReportRemoteStoreRequest report)) {
            callback.accept(request.createErrorResponse(
                    state.getRemoteStorage().storeId() == null
                            ? ControllerError.INVALID_CONFIG
                            : ControllerError.NONE));
            return;
        }
        applyRecord(new MetadataRecord.RemoteStoreIdentity(report.storeId()));
        report.tombstonedTopicIds().forEach(id -> applyRecord(new MetadataRecord.RemoteTopicDeletion(id, false)));
        callbackLoop.execute(() -> callback.accept(request.createErrorResponse(ControllerError.NONE)));
    }

    @Test
    void deletionEndsOnlyWithATombstoneWhichAlsoSweepsLateObjects() {
        startBroker();
        store.setCondition(Condition.DOWN);
        applyRecord(new MetadataRecord.RemoteTopicDeletion(TOPIC_ID, true));
        scheduler.runForMs(TWO_SWEEPS_MS);
        assertThat(state.getRemoteStorage().deletedTopicIds()).containsExactly(TOPIC_ID);
        assertThat(storage.getClient().isAvailable()).isFalse();

        store.setCondition(Condition.HEALTHY);
        scheduler.runForMs(TWO_SWEEPS_MS);
        assertThat(state.getRemoteStorage().deletedTopicIds()).isEmpty();
        assertThat(storage.getClient().isAvailable()).isTrue();
        assertThat(store.getObjects()).containsKeys(TOMBSTONE_KEY, OTHER_KEY).doesNotContainKey(OBJECT_KEY);

        store.getObjects().put(OBJECT_KEY, new byte[1]);
        scheduler.runForMs(TWO_SWEEPS_MS);
        assertThat(store.getObjects()).containsKeys(TOMBSTONE_KEY, OTHER_KEY).doesNotContainKey(OBJECT_KEY);
    }

    @Test
    void requestToTierATopicWaitsForTheIdentityOrTimesOut() {
        store.setCondition(Condition.DOWN);
        registerBroker();
        CompletableFuture<Outcome.Response> waiting = enableTiering(30_000);
        assertThat(scheduler.runUntilComplete(enableTiering(8_000)))
                .isEqualTo(new Outcome.Response(List.of(new Outcome(ControllerError.TIMED_OUT, null))));

        store.setCondition(Condition.HEALTHY);

        assertThat(scheduler.runUntilComplete(waiting))
                .isEqualTo(new Outcome.Response(List.of(new Outcome(ControllerError.NONE, null))));
    }

    private CompletableFuture<Outcome.Response> enableTiering(long timeoutMs) {
        var change = new AlterTopicConfigsRequest.Change(
                "remote.storage.enable", AlterTopicConfigsRequest.Operation.SET, "TRUE");
        var request = new AlterTopicConfigsRequest(
                List.of(new AlterTopicConfigsRequest.Topic(TOPIC_ID, List.of(change), false)), false);
        CompletableFuture<Outcome.Response> response = new CompletableFuture<>();
        manager.createClientChannel().forward(request, null, timeoutMs, loop, response::complete);
        return response;
    }

    @Test
    void keepsATopicThatLostMetadataHasRestored() {
        startBroker();
        applyRecord(new MetadataRecord.Topic(TOPIC_ID, "restored", TopicConfig.DEFAULT, null));
        store.getObjects().put(TOMBSTONE_KEY, new byte[1]);
        scheduler.runForMs(TWO_SWEEPS_MS);
        assertThat(store.getObjects()).containsKey(OBJECT_KEY);
    }

    @Test
    void becomesAvailableAfterAFailedPutWithoutAnotherUpload() {
        startBroker();
        store.setCondition(Condition.DOWN);
        CompletableFuture<Void> put = storage.getClient().putMarker("key");
        scheduler.runUntil(put::isCompletedExceptionally, 1_000);
        assertThat(storage.getClient().isAvailable())
                .as("before a probe has failed")
                .isTrue();
        scheduler.runUntil(() -> !storage.getClient().isAvailable(), 2_000);
        store.setCondition(Condition.HEALTHY);
        scheduler.runUntil(storage.getClient()::isAvailable, 2_000);
    }
}
