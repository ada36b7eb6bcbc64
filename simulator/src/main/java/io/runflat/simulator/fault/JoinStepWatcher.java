package io.runflat.simulator.fault;

import io.runflat.common.PartitionId;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.storage.PartitionLog;
import java.util.ArrayList;
import java.util.List;

/**
 * Detects each step of a tail join, a swap and a release: a skip, its sync, a backfilled range, and every metadata
 * change of a partition that has a substitute or an incomplete replica. A fault at a random time would rarely follow
 * one closely.
 */
final class JoinStepWatcher {
    private static final long POLL_INTERVAL_MS = 2;

    private final SimulatedCluster cluster;
    private final Runnable onStep;
    private List<Object> previousState = List.of();
    private boolean stopped;

    JoinStepWatcher(SimulatedCluster cluster, Runnable onStep) {
        this.cluster = cluster;
        this.onStep = onStep;
    }

    void pollState() {
        if (stopped) {
            return;
        }
        List<Object> state = new ArrayList<>();
        for (TopicInfo topic : cluster.getCommittedImage().topics().values()) {
            for (int index = 0; index < topic.partitions().size(); index++) {
                addPartitionState(
                        new PartitionId(topic.id(), index), topic.partitions().get(index), state);
            }
        }
        if (!state.equals(previousState)) {
            previousState = state;
            onStep.run();
        }
        cluster.getScheduler().scheduleMs(POLL_INTERVAL_MS, this::pollState);
    }

    void stopPolling() {
        stopped = true;
    }

    private void addPartitionState(PartitionId partitionId, PartitionInfo info, List<Object> state) {
        if (!info.substitutes().isEmpty() || !info.incompleteReplicas().isEmpty()) {
            state.add(info);
        }
        for (int brokerId : info.replicas()) {
            for (PartitionLog log : cluster.getBroker(brokerId).getLogs(partitionId)) {
                if (!log.getRanges().isComplete()) {
                    state.add(log.getRanges().listAbsentRanges());
                    state.add(log.getRanges().getContiguousDurableOffset() < log.getDurableOffset());
                }
            }
        }
    }
}
