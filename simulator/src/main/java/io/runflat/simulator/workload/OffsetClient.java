package io.runflat.simulator.workload;

import static io.runflat.simulator.check.Violations.checkPromise;

import io.runflat.common.PartitionId;
import io.runflat.groups.GroupCoordinators;
import io.runflat.groups.model.CommitRequest;
import io.runflat.groups.model.CommittedOffset;
import io.runflat.groups.model.CoordinatorLookup;
import io.runflat.groups.model.GroupError;
import io.runflat.groups.model.GroupOffsets;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.metadata.TopicInfo;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Commits ascending offsets for two partitions at once, and checks that fetches never return older or mixed values. */
public final class OffsetClient extends SimulatedClient {
    private static final long STEP_INTERVAL_MS = 100;
    private static final long TIMEOUT_MS = 1_500;
    private static final int NO_OFFSET = 0;

    private final String groupId;

    /** Commits without a success response, which may take effect at any later time. */
    private final BitSet indeterminateOffsets = new BitSet();

    private @Nullable SimulatedBroker coordinator;
    private int lastSentOffset = NO_OFFSET;
    private int lastAcknowledgedOffset = NO_OFFSET;
    private long responseDeadlineMs;
    private boolean fetchedAfterFaults;
    private boolean finished;

    public OffsetClient(SimulatedCluster cluster, String groupId) {
        super(cluster, STEP_INTERVAL_MS);
        this.groupId = groupId;
    }

    @Override
    public boolean isFinished() {
        return finished;
    }

    @Override
    void runStep() {
        if (scheduler.getNowMs() < responseDeadlineMs) {
            return;
        }
        GroupCoordinators groups = coordinator == null || responseDeadlineMs != 0 ? null : coordinator.findGroups();
        responseDeadlineMs = 0;
        TopicInfo topic = cluster.getCommittedImage().topicsByName().get(TopicInfo.OFFSETS_TOPIC_NAME);
        if (groups == null || topic == null) {
            findCoordinator();
            return;
        }
        responseDeadlineMs = scheduler.getNowMs() + TIMEOUT_MS;
        if (isFinishing() ? fetchedAfterFaults : random.nextInt(3) > 0) {
            commitOffset(groups, topic);
        } else {
            int minOffset = lastAcknowledgedOffset;
            boolean afterFaults = isFinishing();
            groups.fetchOffsets(groupId, result -> checkFetch(result, minOffset, afterFaults));
        }
    }

    private void findCoordinator() {
        coordinator = null;
        GroupCoordinators groups =
                Randomness.pickElement(random, cluster.getBrokers()).findGroups();
        if (groups != null) {
            groups.findCoordinators(List.of(groupId), lookups -> {
                if (lookups.getFirst() instanceof CoordinatorLookup.Found found) {
                    coordinator = cluster.getBroker(found.broker().id());
                }
            });
        }
    }

    /** The offsets are for partitions of the offsets topic itself, because that topic is never deleted. */
    private void commitOffset(GroupCoordinators groups, TopicInfo topic) {
        int offset = ++lastSentOffset;
        indeterminateOffsets.set(offset);
        SortedMap<PartitionId, CommittedOffset> offsets = new TreeMap<>();
        for (int index = 0; index < 2; index++) {
            offsets.put(new PartitionId(topic.id(), index), new CommittedOffset(offset, -1, "commit-" + offset));
        }
        boolean afterFaults = isFinishing();
        groups.commitOffsets(new CommitRequest(groupId, MemberIdentity.NONE, -1, -1, offsets), errors -> {
            if (completeRequest(errors.getError(offsets.firstKey())) && offset == lastSentOffset) {
                indeterminateOffsets.clear(offset);
                lastAcknowledgedOffset = offset;
                finished = afterFaults;
            }
        });
    }

    private void checkFetch(GroupOffsets result, int minOffset, boolean afterFaults) {
        if (!completeRequest(result.error())) {
            return;
        }
        List<Long> offsets =
                result.offsets().values().stream().map(CommittedOffset::offset).toList();
        checkPromise(
                offsets.isEmpty() || (offsets.size() == 2 && offsets.getFirst().equals(offsets.getLast())),
                "P1: group %s has a partial commit: %s",
                groupId,
                offsets);
        int offset = offsets.isEmpty() ? NO_OFFSET : offsets.getFirst().intValue();
        checkPromise(
                offset <= lastSentOffset && (offset >= minOffset || indeterminateOffsets.get(offset)),
                "P1: group %s has offset %d after the commit of %d was acknowledged",
                groupId,
                offset,
                minOffset);
        fetchedAfterFaults |= afterFaults;
    }

    private boolean completeRequest(GroupError error) {
        responseDeadlineMs = 0;
        if (error != GroupError.NONE) {
            coordinator = null;
        }
        return error == GroupError.NONE;
    }

    @Override
    public String toString() {
        return "offset client of " + groupId + " with coordinator " + coordinator;
    }
}
