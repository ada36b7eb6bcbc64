package io.runflat.kafka.metadata;

import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.memory.ClientMemoryBudget;
import io.runflat.kafka.protocol.TopicReference;
import io.runflat.metadata.ClusterImage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The encoded Metadata responses of the latest image. After a reconnect or an election, thousands of clients send the
 * same request. Thread-safe.
 */
final class MetadataCache {
    /** All that a response depends on, besides the image. */
    record Key(
            String listenerName,
            short version,
            List<TopicReference> topics,
            Options options,
            Permissions.Subject subject) {}

    record Options(boolean allTopics, boolean autoCreation, boolean topicOperations, boolean clusterOperations) {}

    private final ClientMemoryBudget memory;
    private final Map<Key, byte[]> bodies = new HashMap<>();
    private ClusterImage image = ClusterImage.EMPTY;
    private long chargedBytes;

    MetadataCache(ClientMemoryBudget memory) {
        this.memory = memory;
    }

    @SuppressWarnings("ReferenceEquality") // Each change of the metadata creates an image.
    synchronized byte @Nullable [] findBody(ClusterImage requestImage, Key key) {
        return requestImage == image ? bodies.get(key) : null;
    }

    /** Empties the cache if it belongs to another image or is full. */
    @SuppressWarnings("ReferenceEquality")
    synchronized void addBody(ClusterImage requestImage, Key key, byte[] body) {
        if (requestImage != image || memory.isExhausted()) {
            bodies.clear();
            memory.releaseBytes(chargedBytes);
            chargedBytes = 0;
            image = requestImage;
        }
        // The response repeats every name of the request, so the key's strings are at most as large.
        long byteCount = 2L * body.length + (key.topics().size() + 1L) * RequestContext.ITEM_HEAP_BYTES;
        chargedBytes += byteCount;
        memory.addBytes(byteCount);
        bodies.put(key, body);
    }
}
