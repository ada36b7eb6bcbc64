package io.runflat.bench.controller;

import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterPartitionsRequest;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterPartitionsRequest.Admission;
import io.runflat.control.protocol.AlterPartitionsRequest.Proposal;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.ReportPositionsRequest;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** The requests by which one broker advances its partitions from their state in {@code image}. */
record PartitionRecovery(EmulatedBroker broker, ClusterImage image) {
    private static final int PARTITIONS_PER_REQUEST = 2_000;
    private static final long LOG_END_OFFSET = 1_000_000;

    /** Reports to elections and proposes full ISRs. The caller repeats this with a newer image. */
    CompletableFuture<Void> sendRequests() {
        List<Proposal> proposals = new ArrayList<>();
        forEachHostedPartition((partitionId, partition) -> {
            if (partition.leader() == broker.getId() && !hasFullIsr(partition)) {
                proposals.add(createProposal(partitionId, partition));
            }
        });
        return CompletableFuture.allOf(
                sendReplies(),
                sendInParts(proposals, part -> new AlterPartitionsRequest(broker.getId(), broker.getEpoch(), part)));
    }

    CompletableFuture<Void> sendReplies() {
        List<ReportPositionsRequest.Reply> replies = new ArrayList<>();
        forEachHostedPartition((partitionId, partition) -> {
            if (partition.recovering()) {
                replies.add(createReply(partitionId, partition));
            }
        });
        return sendInParts(replies, part -> new ReportPositionsRequest(broker.getId(), broker.getEpoch(), part));
    }

    static boolean hasFullIsr(PartitionInfo partition) {
        return partition.isr().containsAll(partition.getAssignedReplicas());
    }

    private ReportPositionsRequest.Reply createReply(PartitionId partitionId, PartitionInfo partition) {
        return new ReportPositionsRequest.Reply(
                partitionId,
                partition.leaderEpoch(),
                partition.getDirectoryId(broker.getId()),
                new LogPosition(0, LOG_END_OFFSET),
                LOG_END_OFFSET / 2);
    }

    private Proposal createProposal(PartitionId partitionId, PartitionInfo partition) {
        List<Admission> admissions = partition.getAssignedReplicas().stream()
                .filter(id -> !partition.isr().contains(id))
                .map(id -> new Admission(
                        id, Objects.requireNonNull(image.brokers().get(id)).epoch(), partition.getDirectoryId(id)))
                .toList();
        return new Proposal(
                partitionId,
                partition.leaderEpoch(),
                partition.partitionEpoch(),
                Action.CHANGE_ISR,
                partition.getAssignedReplicas(),
                admissions);
    }

    private <T> CompletableFuture<Void> sendInParts(
            List<T> elements, Function<List<T>, ControllerRequest<?>> requestFactory) {
        return CompletableFuture.allOf(elements.stream()
                .gather(Gatherers.<T>windowFixed(PARTITIONS_PER_REQUEST))
                .map(part -> broker.sendRequest(requestFactory.apply(part)))
                .toArray(CompletableFuture<?>[]::new));
    }

    private void forEachHostedPartition(BiConsumer<PartitionId, PartitionInfo> visitor) {
        for (TopicInfo topic : image.topics().values()) {
            for (int index = 0; index < topic.partitions().size(); index++) {
                PartitionInfo partition = topic.partitions().get(index);
                if (partition.replicas().contains(broker.getId())) {
                    visitor.accept(new PartitionId(topic.id(), index), partition);
                }
            }
        }
    }
}
