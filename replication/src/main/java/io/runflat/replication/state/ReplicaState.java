package io.runflat.replication.state;

import io.runflat.common.PartitionId;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.LogStore;
import io.runflat.storage.PartitionLog;
import java.util.ArrayList;
import java.util.List;

/** The part of a replica that outlives its roles: log, metadata and listeners. The log's committed offset is the high watermark. */
public final class ReplicaState {
    private final ShardContext shard;
    private final DataDirectory directory;
    private final LogStore store;
    private final PartitionLog log;
    private TopicInfo topic;
    private PartitionInfo info;
    /** Replaced on change, since a listener may add or remove listeners. */
    private List<Runnable> listeners = List.of();

    private boolean notificationScheduled;

    public ReplicaState(
            ShardContext shard, DataDirectory directory, LogStore store, PartitionLog log, TopicInfo topic) {
        this.shard = shard;
        this.directory = directory;
        this.store = store;
        this.log = log;
        this.topic = topic;
        this.info = topic.partitions().get(log.getPartitionId().index());
    }

    public PartitionId getId() {
        return log.getPartitionId();
    }

    public ShardContext getShard() {
        return shard;
    }

    public DataDirectory getDirectory() {
        return directory;
    }

    public LogStore getStore() {
        return store;
    }

    public PartitionLog getLog() {
        return log;
    }

    public TopicInfo getTopic() {
        return topic;
    }

    public PartitionInfo getInfo() {
        return info;
    }

    public void setTopic(TopicInfo topic) {
        this.topic = topic;
        this.info = topic.partitions().get(getId().index());
    }

    /** Ignores a value at or below the current one. */
    public void advanceHighWatermark(long highWatermark) {
        if (highWatermark > log.getCommittedOffset()) {
            log.advanceCommittedOffset(highWatermark);
            notifyListeners();
        }
    }

    public void addListener(Runnable listener) {
        listeners = new ArrayList<>(listeners);
        listeners.add(listener);
    }

    public void removeListener(Runnable listener) {
        listeners = new ArrayList<>(listeners);
        listeners.remove(listener);
    }

    /** Runs the listeners once, after the current event. */
    public void notifyListeners() {
        if (!notificationScheduled && !listeners.isEmpty()) {
            notificationScheduled = true;
            shard.scheduleNotification(this);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    void runListeners() {
        notificationScheduled = false;
        List<Runnable> snapshot = listeners;
        for (int i = 0; i < snapshot.size(); i++) {
            Runnable listener = snapshot.get(i);
            if (listeners == snapshot || listeners.contains(listener)) {
                listener.run();
            }
        }
    }

    @Override
    public String toString() {
        return topic.name() + "-" + getId().index();
    }
}
