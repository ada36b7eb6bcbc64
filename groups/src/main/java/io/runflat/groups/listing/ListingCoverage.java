package io.runflat.groups.listing;

import io.runflat.control.protocol.RequestOrigin;
import io.runflat.groups.model.ListingRequest;
import io.runflat.groups.model.ListingRequest.Scope;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Selects the offsets partitions of one response. A client merges one response per broker in its metadata, from
 * different times. Some clients keep duplicates, so beyond its {@link Scope} a response has a partition only if the
 * coordinator's response may lack it. Owned by the first shard's event loop.
 */
final class ListingCoverage {
    /** Requests of one client ID that reach two brokers within this time count as parts of one listing. */
    private static final long MAX_REQUEST_SKEW_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final ListingRequest request;
    private final Map<Integer, BrokerInfo> brokersAtArrival;
    private final TopicInfo topicAtArrival;
    private final BitSet selectedIndexes = new BitSet();
    private final ListingHistory.@Nullable Entry previousListing;

    /** Adds the request to {@code history}. */
    ListingCoverage(
            ListingRequest request,
            int brokerId,
            Map<Integer, BrokerInfo> brokers,
            TopicInfo offsetsTopic,
            ListingHistory history) {
        this.request = request;
        this.brokersAtArrival = brokers;
        this.topicAtArrival = offsetsTopic;
        for (int index = 0; index < offsetsTopic.partitions().size(); index++) {
            PartitionInfo partition = offsetsTopic.partitions().get(index);
            if (partition.leader() == brokerId
                    || (request.scope() == Scope.REPLICATED_PARTITIONS
                            && partition.replicas().contains(brokerId))) {
                selectedIndexes.set(index);
            }
        }
        ListingHistory.Entry previous = history.replaceEntry(new ListingHistory.Entry(request, selectedIndexes));
        this.previousListing = request.scope() == Scope.LED_PARTITIONS ? null : previous;
    }

    BitSet getSelectedIndexes() {
        return selectedIndexes;
    }

    /** The earliest time at which another broker may have received its request of the same listing. */
    long getStartNanos() {
        RequestOrigin origin = request.origin();
        return origin.arrival().earliestNanos() - MAX_REQUEST_SKEW_NANOS;
    }

    boolean mayRequireGroups(int index, int coordinatorId) {
        return selectedIndexes.get(index)
                || wasFenced(coordinatorId)
                || (previousListing != null
                        && previousListing.partitionIndexes().get(index));
    }

    /**
     * Returns whether the leader of {@code partition} was unfenced and had the same leader epoch at the request's
     * arrival.
     */
    boolean isCoordinatorUnchanged(int index, PartitionInfo partition) {
        return topicAtArrival.partitions().get(index).leaderEpoch() == partition.leaderEpoch()
                && !wasFenced(partition.leader());
    }

    /** Applies the successful response to a query that was sent at {@code queryNanos}. */
    void applyResponse(int index, int coordinatorId, long queryNanos, ListingQuery.Response response) {
        Long servedAgeNanos = response.servedAgesNanos().get(request.clientIdHash());
        boolean isRetained = previousListing != null
                && previousListing.partitionIndexes().get(index)
                && (servedAgeNanos == null || servedAgeNanos > queryNanos - previousListing.getArrivalNanos());
        if (isRetained || wasFenced(coordinatorId) || response.omittedClients().contains(request.clientIdHash())) {
            selectedIndexes.set(index);
        }
    }

    /** Passes the partitions of the connection's previous response on to its next request. */
    void recordFailure() {
        if (previousListing != null) {
            selectedIndexes.or(previousListing.partitionIndexes());
        }
    }

    /** A broker that was fenced at the request's arrival may be absent from the client's metadata. */
    private boolean wasFenced(int brokerId) {
        BrokerInfo broker = brokersAtArrival.get(brokerId);
        return broker == null || broker.fenced();
    }
}
