package io.runflat.bench.controller;

import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterPartitionsRequest;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterPartitionsRequest.Admission;
import io.runflat.control.protocol.AlterPartitionsRequest.Proposal;
import io.runflat.control.protocol.ControllerError;
import io.runflat.local.CommandException;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import org.HdrHistogram.Recorder;

/** One leader that removes a follower from its ISRs and admits it again, with one request in flight. */
final class IsrChanges {
    private final EmulatedBroker leader;
    private final ClusterImage image;
    private final Recorder latenciesUs;
    private final List<List<PartitionId>> batches;
    private long changeCount;

    /** Requires that {@code image} is current, and that nothing else changes the partitions. */
    IsrChanges(EmulatedBroker leader, ClusterImage image, int batchSize, Recorder latenciesUs) {
        this.leader = leader;
        this.image = image;
        this.latenciesUs = latenciesUs;
        List<PartitionId> ledPartitions = new ArrayList<>();
        for (TopicInfo topic : image.topics().values()) {
            for (int index = 0; index < topic.partitions().size(); index++) {
                if (topic.partitions().get(index).leader() == leader.getId()) {
                    ledPartitions.add(new PartitionId(topic.id(), index));
                }
            }
        }
        this.batches = ledPartitions.stream()
                .gather(Gatherers.<PartitionId>windowFixed(batchSize))
                .toList();
    }

    /** Completes after {@code deadlineNs}, with the ISRs restored. The result is the number of accepted changes. */
    CompletableFuture<Long> proposeUntil(long deadlineNs) {
        CompletableFuture<Long> result = new CompletableFuture<>();
        sendRequest(0, deadlineNs, result);
        return result;
    }

    /** An even request shrinks the ISRs of a batch, and the next one restores them. */
    private void sendRequest(int requestIndex, long deadlineNs, CompletableFuture<Long> result) {
        long startNs = System.nanoTime();
        if (batches.isEmpty() || (requestIndex % 2 == 0 && startNs - deadlineNs >= 0)) {
            result.complete(changeCount);
            return;
        }
        int earlierChangeCount = requestIndex / 2 / batches.size() * 2 + requestIndex % 2;
        List<Proposal> proposals = batches.get(requestIndex / 2 % batches.size()).stream()
                .map(partitionId -> createProposal(partitionId, earlierChangeCount))
                .toList();
        var _ = leader.sendRequest(new AlterPartitionsRequest(leader.getId(), leader.getEpoch(), proposals))
                .thenAccept(response -> {
                    if (response.errors().stream().allMatch(ControllerError.NONE::equals)) {
                        latenciesUs.recordValue((System.nanoTime() - startNs) / 1000);
                        changeCount += proposals.size();
                        sendRequest(requestIndex + 1, deadlineNs, result);
                    } else {
                        result.completeExceptionally(new CommandException(
                                "Proposals of broker " + leader.getId() + " failed with " + response.errors()));
                    }
                });
    }

    private Proposal createProposal(PartitionId partitionId, int earlierChangeCount) {
        PartitionInfo initial = Objects.requireNonNull(image.findPartition(partitionId));
        int followerId = initial.isr().stream()
                .filter(id -> id != leader.getId())
                .findFirst()
                .orElseThrow();
        long followerEpoch =
                Objects.requireNonNull(image.brokers().get(followerId)).epoch();
        boolean shrinks = earlierChangeCount % 2 == 0;
        return new Proposal(
                partitionId,
                initial.leaderEpoch(),
                initial.partitionEpoch() + earlierChangeCount,
                Action.CHANGE_ISR,
                shrinks ? initial.isr().stream().filter(id -> id != followerId).toList() : initial.isr(),
                shrinks
                        ? List.of()
                        : List.of(new Admission(followerId, followerEpoch, initial.getDirectoryId(followerId))));
    }
}
