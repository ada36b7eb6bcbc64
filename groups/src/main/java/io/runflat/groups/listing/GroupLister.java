package io.runflat.groups.listing;

import io.runflat.common.EventLoop;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.listing.ListingBatch.PendingListing;
import io.runflat.groups.model.GroupListing;
import io.runflat.groups.model.ListingRequest;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.Shards;
import io.runflat.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Runs one {@link ListingBatch} at a time. The requests that arrive meanwhile share the next one, so each result is
 * computed after its request. Thread-safe.
 */
public final class GroupLister {
    private final ListingBatch.Context context;
    private final Transport transport;
    private final ListingService service;
    private final ListingHistory history = new ListingHistory();
    private final List<PendingListing> queuedListings = new ArrayList<>();
    private boolean isBatchRunning;

    /** A batch waits for a coordinator for about {@code timeoutMs}. */
    public GroupLister(int brokerId, Shards shards, Transport transport, PartitionLister partitions, long timeoutMs) {
        EventLoop loop = shards.getShards().getFirst().getLoop();
        this.transport = transport;
        this.service = new ListingService(loop, history, partitions);
        this.context = new ListingBatch.Context(
                brokerId, shards, loop, new ListingClient(brokerId, transport, loop, service), timeoutMs);
    }

    /** Starts to answer the queries of other brokers. */
    public void registerService() {
        transport.registerService(
                ListingQuery.SERVICE_NAME,
                context.loop(),
                connection -> new ListingConnection(
                        connection,
                        context.shards(),
                        service,
                        new ListingClient(context.brokerId(), transport, context.loop(), service)));
    }

    /** {@code callback} runs on the first shard's event loop, and never inline. */
    public void listGroups(ListingRequest request, Consumer<GroupListing> callback) {
        ClusterImage image = context.shards().getImage();
        TopicInfo offsetsTopic = image.topicsByName().get(TopicInfo.OFFSETS_TOPIC_NAME);
        context.loop().execute(() -> {
            if (offsetsTopic == null) {
                callback.accept(new GroupListing(CoordinatorError.NONE, List.of()));
                return;
            }
            queuedListings.add(new PendingListing(
                    new ListingCoverage(request, context.brokerId(), image.brokers(), offsetsTopic, history),
                    callback));
            if (!isBatchRunning) {
                startNextBatch(offsetsTopic);
            }
        });
    }

    private void startNextBatch(TopicInfo offsetsTopic) {
        isBatchRunning = !queuedListings.isEmpty();
        if (isBatchRunning) {
            ListingBatch batch = new ListingBatch(
                    context, offsetsTopic, List.copyOf(queuedListings), () -> startNextBatch(offsetsTopic));
            queuedListings.clear();
            batch.queryPartitions();
        }
    }
}
