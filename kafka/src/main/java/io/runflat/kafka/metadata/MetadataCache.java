package io.runflat.kafka.metadata;

import io.runflat.common.TopicId;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.memory.ClientMemoryBudget;
import io.runflat.kafka.protocol.TopicReference;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.MessageUtil;
import org.jspecify.annotations.Nullable;

/**
 * The encoded Metadata responses of the latest image. After a reconnect or an election, thousands of clients send the
 * same request. Also keeps each encoded topic, so that a new image costs only its changed topics. Thread-safe.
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

    private record TopicKey(TopicId topicId, String listenerName, short version) {}

    /** The weak reference retains no replaced partitions. */
    private record TopicEntry(WeakReference<TopicInfo> topic, TopicDescriber describer, byte[] bytes) {
        long getHeapBytes() {
            return (long) RequestContext.ITEM_HEAP_BYTES + bytes.length;
        }
    }

    private final ClientMemoryBudget memory;
    private final Map<String, TopicDescriber> describers = new HashMap<>();
    private final Map<TopicKey, TopicEntry> topics = new HashMap<>();
    private final Map<Key, byte[]> bodies = new HashMap<>();
    private ClusterImage image = ClusterImage.EMPTY;
    private long bodyBytes;

    MetadataCache(ClientMemoryBudget memory) {
        this.memory = memory;
    }

    @SuppressWarnings("ReferenceEquality") // Each change of the metadata creates an image.
    synchronized byte @Nullable [] findBody(ClusterImage requestImage, Key key) {
        return requestImage == image ? bodies.get(key) : null;
    }

    /** Drops the bodies of another image. */
    @SuppressWarnings("ReferenceEquality")
    synchronized void addBody(ClusterImage requestImage, Key key, byte[] body) {
        clearIfFull();
        if (requestImage != image) {
            clearBodies();
            image = requestImage;
        }
        // The response repeats every name of the request, so the key's strings are at most as large.
        long byteCount = 2L * body.length + (key.topics().size() + 1L) * RequestContext.ITEM_HEAP_BYTES;
        bodyBytes += byteCount;
        memory.addBytes(byteCount);
        bodies.put(key, body);
    }

    /** Encodes {@code topic} unless it was encoded with an equal {@code describer} and has not changed since. */
    byte[] encodeTopic(TopicInfo topic, TopicDescriber describer, String listenerName, short version) {
        TopicKey key = new TopicKey(topic.id(), listenerName, version);
        byte[] bytes = findTopicBytes(key, topic, describer);
        if (bytes == null) {
            bytes = MessageUtil.toByteBufferAccessor(describer.describeTopic(topic), version)
                    .buffer()
                    .array();
            addTopic(key, new TopicEntry(new WeakReference<>(topic), describer, bytes));
        }
        return bytes;
    }

    /** Returns one instance for equal describers of a listener, so that each topic compares only a reference. */
    synchronized TopicDescriber internDescriber(String listenerName, TopicDescriber describer) {
        return describers.merge(listenerName, describer, (known, added) -> known.equals(added) ? known : added);
    }

    @SuppressWarnings("ReferenceEquality") // Images share their unchanged topics.
    private synchronized byte @Nullable [] findTopicBytes(TopicKey key, TopicInfo topic, TopicDescriber describer) {
        TopicEntry entry = topics.get(key);
        return entry != null && entry.topic.get() == topic && entry.describer == describer ? entry.bytes : null;
    }

    private synchronized void addTopic(TopicKey key, TopicEntry entry) {
        clearIfFull();
        memory.addBytes(entry.getHeapBytes());
        TopicEntry replaced = topics.put(key, entry);
        if (replaced != null) {
            memory.releaseBytes(replaced.getHeapBytes());
        }
    }

    private void clearIfFull() {
        if (memory.isExhausted()) {
            clearBodies();
        }
        if (memory.isExhausted()) {
            topics.values().forEach(entry -> memory.releaseBytes(entry.getHeapBytes()));
            topics.clear();
        }
    }

    private void clearBodies() {
        bodies.clear();
        memory.releaseBytes(bodyBytes);
        bodyBytes = 0;
    }
}
