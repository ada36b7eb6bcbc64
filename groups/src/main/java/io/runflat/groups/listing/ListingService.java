package io.runflat.groups.listing;

import io.runflat.common.EventLoop;
import io.runflat.groups.listing.ListingQuery.Response;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Answers each {@link ListingQuery} of this broker and its peers. Owned by {@code loop}. */
record ListingService(EventLoop loop, ListingHistory history, PartitionLister partitions) {
    /** {@code callback} never runs inline. */
    void respondToQuery(ListingQuery query, Consumer<Response> callback) {
        int index = query.partitionId().index();
        long nowNanos = loop.getClock().getMonotonicNanos();
        List<Integer> omittedClients = history.findOmittedClients(index, nowNanos, query.maxOmissionAgeNanos());
        Map<Integer, Long> servedAges = query.requiresGroups() ? history.findServedAges(index, nowNanos) : Map.of();
        partitions.listPartition(
                query.partitionId(),
                query.requiresGroups() || !omittedClients.isEmpty(),
                listing -> loop.execute(
                        () -> callback.accept(new Response(query.queryId(), listing, omittedClients, servedAges))));
    }
}
