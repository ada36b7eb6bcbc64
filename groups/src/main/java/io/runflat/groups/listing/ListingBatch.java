package io.runflat.groups.listing;

import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.GroupListing;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.Shards;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Queries the coordinator of each offsets partition for a batch of requests, and follows elections until all have
 * answered. Owned by the first shard's event loop.
 */
final class ListingBatch {
    private static final long RETRY_INTERVAL_MS = 20;

    /** The number of retries after which an unreachable coordinator is skipped, or queried via its replicas. */
    private static final long SKIP_RETRY_COUNT = 1_000 / RETRY_INTERVAL_MS;

    record Context(int brokerId, Shards shards, EventLoop loop, ListingClient client, long timeoutMs) {}

    record PendingListing(ListingCoverage coverage, Consumer<GroupListing> callback) {}

    /** {@code receiverId} is the coordinator, or a replica that relays the query. */
    private record QueryRoute(PartitionId partitionId, int receiverId) {}

    private final Context context;
    private final List<PendingListing> listings;
    private final Runnable onComplete;
    private final long startNanos;
    private final long creationNanos;

    /** The partitions without a successful response, each with the error to report at the timeout. */
    private final NavigableMap<PartitionId, CoordinatorError> pendingErrors = new TreeMap<>();

    private final Map<QueryRoute, BrokerInfo> queriedBrokers = new HashMap<>();
    private final Map<Integer, List<GroupListing.Entry>> groupsByIndex = new HashMap<>();

    /** Counts retries instead of time, so that a pause of this process does not fail the batch. */
    private long retryCount;

    ListingBatch(Context context, TopicInfo offsetsTopic, List<PendingListing> listings, Runnable onComplete) {
        this.context = context;
        this.listings = listings;
        this.onComplete = onComplete;
        this.creationNanos = context.loop().getClock().getMonotonicNanos();
        this.startNanos = listings.stream()
                .mapToLong(listing -> listing.coverage().getStartNanos())
                .min()
                .orElseThrow();
        for (int index = 0; index < offsetsTopic.partitions().size(); index++) {
            pendingErrors.put(new PartitionId(offsetsTopic.id(), index), CoordinatorError.COORDINATOR_NOT_AVAILABLE);
        }
    }

    void queryPartitions() {
        if (pendingErrors.isEmpty()) {
            return;
        }
        if (retryCount++ < Math.ceilDiv(context.timeoutMs(), RETRY_INTERVAL_MS)) {
            queryPartitionsFrom(pendingErrors.firstKey());
        } else if (pendingErrors.containsValue(CoordinatorError.NOT_COORDINATOR)) {
            // Clients do not retry this error. A retry would keep a broker list that may lack the next coordinator.
            failBatch(CoordinatorError.NOT_COORDINATOR);
        } else {
            failBatch(pendingErrors.firstEntry().getValue());
        }
    }

    /** Queries one partition per turn of the loop. */
    private void queryPartitionsFrom(PartitionId partitionId) {
        if (pendingErrors.containsKey(partitionId)) {
            queryPartition(partitionId);
        }
        PartitionId nextId = pendingErrors.higherKey(partitionId);
        if (nextId != null) {
            context.loop().scheduleNanos(0, () -> queryPartitionsFrom(nextId));
        } else {
            context.loop().scheduleMs(RETRY_INTERVAL_MS, this::queryPartitions);
        }
    }

    private void queryPartition(PartitionId partitionId) {
        // Read before the image, which the lease must cover.
        boolean isImageConfirmed = context.shards().hasLeaseFromAfter(creationNanos);
        ClusterImage image = context.shards().getImage();
        PartitionInfo partition = image.findPartition(partitionId);
        BrokerInfo leader = partition == null ? null : image.brokers().get(partition.leader());
        if (leader == null || leader.fenced()) {
            pendingErrors.put(partitionId, CoordinatorError.NOT_COORDINATOR);

        } else if (isImageConfirmed && maySkipCoordinator(image, partitionId, leader)) {
            completePartition(partitionId, List.of());
        } else {
            sendQuery(partitionId, leader, leader);
            if (leader.id() != context.brokerId() && isCoordinatorUnreachable(partitionId)) {
                queryViaReplicas(image, partitionId, leader);
            }
        }
    }

    private boolean isCoordinatorUnreachable(PartitionId partitionId) {
        return retryCount > SKIP_RETRY_COUNT
                && pendingErrors.get(partitionId) == CoordinatorError.COORDINATOR_NOT_AVAILABLE;
    }

    private void queryViaReplicas(ClusterImage image, PartitionId partitionId, BrokerInfo leader) {
        for (int replicaId :
                Objects.requireNonNull(image.findPartition(partitionId)).replicas()) {
            BrokerInfo replica = image.brokers().get(replicaId);
            if (replica != null && !replica.fenced() && replicaId != context.brokerId() && replicaId != leader.id()) {
                sendQuery(partitionId, leader, replica);
            }
        }
    }

    /**
     * A broker with a failed link stays in the clients' metadata. It omits a partition whose unreachable coordinator is
     * unchanged, unless it is a candidate for the next election. If the coordinator has crashed, the candidates still
     * wait for its successor.
     */
    private boolean maySkipCoordinator(ClusterImage image, PartitionId partitionId, BrokerInfo leader) {
        BrokerInfo localBroker = image.brokers().get(context.brokerId());
        PartitionInfo partition = Objects.requireNonNull(image.findPartition(partitionId));
        boolean isDemoted = localBroker != null && localBroker.impairment() != null;
        boolean isCandidate =
                partition.replicas().contains(context.brokerId()) && (!isDemoted || leader.impairment() != null);
        return isCoordinatorUnreachable(partitionId)
                && !isCandidate
                && listings.stream()
                        .allMatch(listing -> listing.coverage().isCoordinatorUnchanged(partitionId.index(), partition));
    }

    /** Does nothing while a query for {@code leader} is in flight on the same route. */
    private void sendQuery(PartitionId partitionId, BrokerInfo leader, BrokerInfo receiver) {
        QueryRoute route = new QueryRoute(partitionId, receiver.id());
        if (leader.equals(queriedBrokers.put(route, leader))) {
            return;
        }
        int index = partitionId.index();
        long queryNanos = context.loop().getClock().getMonotonicNanos();
        ListingQuery query = new ListingQuery(
                context.client().allocateQueryId(),
                partitionId,
                listings.stream().anyMatch(listing -> listing.coverage().mayRequireGroups(index, leader.id())),
                queryNanos - startNanos,
                receiver.id() == leader.id() ? null : leader.id());
        context.client().sendQuery(receiver, query, response -> {
            if (!pendingErrors.containsKey(partitionId)) {
                return;
            }
            CoordinatorError error = response.listing().error();
            if (error == CoordinatorError.NONE) {
                listings.forEach(listing -> listing.coverage().applyResponse(index, leader.id(), queryNanos, response));
                completePartition(partitionId, response.listing().groups());
            } else if (error == CoordinatorError.MESSAGE_TOO_LARGE) {
                failBatch(error);
            } else if (queriedBrokers.remove(route, leader) && query.relayTargetId() == null) {
                // A relayed error does not make the coordinator reachable.
                pendingErrors.put(partitionId, error);
            }
        });
    }

    private void completePartition(PartitionId partitionId, List<GroupListing.Entry> groups) {
        groupsByIndex.put(partitionId.index(), groups);
        pendingErrors.remove(partitionId);
        if (pendingErrors.isEmpty()) {
            finishBatch(CoordinatorError.NONE);
        }
    }

    private GroupListing mergeGroups(CoordinatorError error, BitSet indexes) {
        return new GroupListing(
                error,
                indexes.stream()
                        .boxed()
                        .flatMap(index -> groupsByIndex.getOrDefault(index, List.of()).stream())
                        .toList());
    }

    private void failBatch(CoordinatorError error) {
        listings.forEach(listing -> listing.coverage().recordFailure());
        finishBatch(error);
    }

    /** A failed response also has the groups of the confirmed partitions, because Sarama ignores {@code error}. */
    private void finishBatch(CoordinatorError error) {
        Map<BitSet, GroupListing> results = new HashMap<>();
        for (PendingListing listing : listings) {
            listing.callback()
                    .accept(results.computeIfAbsent(
                            listing.coverage().getSelectedIndexes(), indexes -> mergeGroups(error, indexes)));
        }
        pendingErrors.clear();
        groupsByIndex.clear();
        context.client().closeUnresponsiveConnections();
        onComplete.run();
    }
}
