package io.runflat.controller.client;

import io.runflat.common.EventLoop;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import java.util.concurrent.CompletableFuture;

/** Waits until the controller has moved every leadership that another replica can take. Belongs to the control loop. */
final class GracefulShutdown {
    /** Lets clients learn the new leaders from this broker's refusals. */
    private static final long LEADER_HINT_PERIOD_MS = 200;

    /** Long enough for a controller failover. */
    private static final long MAX_TIME_WITHOUT_CONTROLLER_MS = 3_000;

    private final int brokerId;
    private final EventLoop loop;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private boolean started;
    private boolean handedOver;
    private long timeWithoutControllerMs;

    GracefulShutdown(int brokerId, EventLoop loop) {
        this.brokerId = brokerId;
        this.loop = loop;
    }

    CompletableFuture<Void> getCompletion() {
        return completion;
    }

    boolean isStarted() {
        return started;
    }

    void start(long timeoutMs) {
        started = true;
        loop.scheduleMs(timeoutMs, this::finishShutdown);
    }

    void handleAppliedImage(ClusterImage image) {
        BrokerInfo broker = image.brokers().get(brokerId);
        if (started && !handedOver && broker != null && broker.shuttingDown() && !hasPendingHandover(image)) {
            handedOver = true;
            loop.scheduleMs(LEADER_HINT_PERIOD_MS, this::finishShutdown);
        }
    }

    void handleTick(boolean hasController) {
        timeWithoutControllerMs = hasController ? 0 : timeWithoutControllerMs + ControllerLink.TICK_MS;
        if (started && timeWithoutControllerMs >= MAX_TIME_WITHOUT_CONTROLLER_MS) {
            finishShutdown();
        }
    }

    void finishShutdown() {
        completion.complete(null);
    }

    private boolean hasPendingHandover(ClusterImage image) {
        return image.topics().values().stream()
                .flatMap(topic -> topic.partitions().stream())
                .anyMatch(partition ->
                        partition.leader() == brokerId && partition.handoverTarget() != PartitionInfo.NO_BROKER);
    }
}
