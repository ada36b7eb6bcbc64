package io.runflat.lifecycle;

import io.runflat.common.EventLoop;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import java.util.concurrent.CompletableFuture;

/**
 * Waits until the controller has moved every leadership that another replica can take, and until substitutes have taken
 * this broker's slots in the ISRs. Belongs to the control loop.
 */
final class GracefulShutdown {
    /** Lets clients learn the new leaders from this broker's rejections. */
    private static final long LEADER_HINT_PERIOD_MS = 200;

    /** Long enough for a controller failover. */
    private static final long MAX_TIME_WITHOUT_CONTROLLER_MS = 3_000;

    /** A substitute that has not caught up by then is admitted after this broker has stopped. */
    private static final long SWAP_TIMEOUT_MS = 5_000;

    private final int brokerId;
    private final EventLoop loop;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private boolean started;
    private boolean handedOver;
    private boolean swapTimedOut;
    private long timeWithoutControllerMs;
    private ClusterImage appliedImage = ClusterImage.EMPTY;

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
        loop.scheduleMs(SWAP_TIMEOUT_MS, () -> {
            swapTimedOut = true;
            handleAppliedImage(appliedImage);
        });
    }

    void handleAppliedImage(ClusterImage image) {
        appliedImage = image;
        BrokerInfo broker = image.brokers().get(brokerId);
        if (started && !handedOver && broker != null && broker.shuttingDown() && !hasPendingChange(image)) {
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

    private boolean hasPendingChange(ClusterImage image) {
        return image.topics().values().stream()
                .flatMap(topic -> topic.partitions().stream())
                .anyMatch(partition -> partition.leader() == brokerId
                        ? partition.handoverTarget() != PartitionInfo.NO_BROKER
                        : !swapTimedOut && (isAwaitingSwap(image, partition) || isVoting(partition)));
    }

    /** The election may need this broker's reply, or its log. */
    private boolean isVoting(PartitionInfo partition) {
        return partition.isInQuorumElection() && partition.isr().contains(brokerId);
    }

    private boolean isAwaitingSwap(ClusterImage image, PartitionInfo partition) {
        BrokerInfo successor = image.brokers().get(partition.getPreferredMember(brokerId));
        return partition.isr().contains(brokerId)
                && partition.leader() != PartitionInfo.NO_BROKER
                && successor != null
                && !successor.fenced()
                && !successor.shuttingDown();
    }
}
