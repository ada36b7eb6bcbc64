package io.runflat.replication.remote;

import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import io.runflat.common.store.ObjectStoreException;
import io.runflat.control.protocol.ReportRemoteStoreRequest;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.lifecycle.MetadataListener;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.ClusterVersion;
import io.runflat.storage.remote.RemoteStorage;
import io.runflat.storage.remote.StoreClient;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Binds a broker's object store to its cluster, and probes it. The first broker that has stored an identity object gets
 * its ID into the metadata. A broker that cannot read that object has another store than its peers, so it uploads and
 * deletes nothing. Owned by the control event loop.
 */
public final class RemoteStoreManager implements MetadataListener {
    private static final long TICK_MS = 1_000;
    private static final long PROBE_INTERVAL_MS = 30_000;
    private static final long REPORT_TIMEOUT_MS = 5_000;

    private final int brokerId;
    private final String clusterId;
    private final RemoteStorage storage;
    private final EventLoop loop;
    private final ControllerChannel controller;
    private final TopicSweeper sweeper;
    private final long proposedStoreId;

    private ClusterImage image = ClusterImage.EMPTY;
    private @Nullable ScheduledTask tickTask;
    private long probeTimeMs = Long.MIN_VALUE;
    private boolean isRequestRunning;
    private boolean isMisconfigured;
    private volatile boolean isIdentityExpected;

    public RemoteStoreManager(
            int brokerId, String clusterId, RemoteStorage storage, EventLoop loop, ControllerChannel controller) {
        this.brokerId = brokerId;
        this.clusterId = clusterId;
        this.storage = storage;
        this.loop = loop;
        this.controller = controller;
        this.sweeper = new TopicSweeper(storage, loop, controller);
        this.proposedStoreId = storage.generateId();
    }

    /** Returns the channel for the requests of clients. Thread-safe. */
    public ControllerChannel createClientChannel() {
        return new IdentityAwaitingChannel(controller, () -> isIdentityExpected);
    }

    @Override
    public void applyImage(ClusterImage newImage, Runnable onApplied) {
        image = newImage;
        storage.getClient()
                .setCluster(
                        clusterId, image.formationId(), image.remoteStorage().storeId());
        sweeper.setImage(isSweepingBroker() ? image : null);
        isIdentityExpected = needsIdentity() && !isMisconfigured;
        if (tickTask == null) {
            tickTask = loop.schedulePeriodic(TICK_MS, this::onTick);
            onTick();
        }
        onApplied.run();
    }

    /** Several brokers may sweep at once, which only repeats requests. */
    private boolean isSweepingBroker() {
        return !image.overrides().retainsUnassignedLogs(brokerId)
                && image.brokers().values().stream()
                        .filter(broker -> !broker.fenced())
                        .findFirst()
                        .filter(broker -> broker.id() == brokerId)
                        .isPresent();
    }

    private boolean needsIdentity() {
        return image.remoteStorage().storeId() == null && image.clusterVersion() >= ClusterVersion.TIERED_STORAGE;
    }

    private void onTick() {
        sweeper.checkDeletions();
        StoreClient client = storage.getClient();
        long nowMs = loop.getClock().getMonotonicMs();
        if (isRequestRunning) {
            return;
        }
        if (needsIdentity()) {
            isRequestRunning = true;
            StoreClient.continueOnLoop(
                    client.putMarker(StoreClient.formatIdentityKey(proposedStoreId)),
                    loop,
                    _ -> controller.send(
                            new ReportRemoteStoreRequest(proposedStoreId, List.of()),
                            REPORT_TIMEOUT_MS,
                            loop,
                            _ -> endRequest(null)),
                    this::endRequest);
        } else if (image.remoteStorage().storeId() != null && (nowMs >= probeTimeMs || client.needsProbe())) {
            isRequestRunning = true;
            probeTimeMs = nowMs + PROBE_INTERVAL_MS;
            StoreClient.continueOnLoop(client.probeStore(), loop, _ -> endRequest(null), this::endRequest);
        }
    }

    private void endRequest(@Nullable ObjectStoreException failure) {
        isRequestRunning = false;
        isMisconfigured = failure != null && failure.getReason() == ObjectStoreException.Reason.MISCONFIGURED;
        isIdentityExpected = needsIdentity() && !isMisconfigured;
    }
}
