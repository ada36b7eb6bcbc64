package io.runflat.replication.state;

import io.runflat.common.TopicId;
import io.runflat.metadata.MetadataDelta;
import io.runflat.metadata.TopicInfo;
import java.util.HashMap;
import java.util.Map;

/**
 * The latest metadata of the topics of one shard's replicas. A change of one partition then visits no other replica.
 */
final class ShardTopics {
    /** Keeps the last metadata of a deleted topic. */
    static final class Entry {
        private TopicInfo topic;

        private Entry(TopicInfo topic) {
            this.topic = topic;
        }

        TopicInfo getTopic() {
            return topic;
        }
    }

    private final Map<TopicId, Entry> entries = new HashMap<>();

    /** {@code topic} must be of the shard's image. */
    Entry getEntry(TopicInfo topic) {
        return entries.computeIfAbsent(topic.id(), _ -> new Entry(topic));
    }

    void applyDelta(MetadataDelta delta) {
        delta.removedTopics().forEach(topic -> entries.remove(topic.id()));
        for (MetadataDelta.TopicChange change : delta.changedTopics()) {
            Entry entry = entries.get(change.topic().id());
            if (entry != null) {
                entry.topic = change.topic();
            }
        }
    }
}
