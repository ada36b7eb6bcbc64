package io.runflat.replication.load;

import io.runflat.common.DirectoryId;
import io.runflat.common.TopicId;
import io.runflat.metadata.LoadReport;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.DataDirectory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Collects one {@link LoadReport}. The shards use it one after the other. */
public final class LoadSample {
    private final Map<TopicId, List<LoadReport.Partition>> partitionsByTopic = new LinkedHashMap<>();
    private final List<LoadReport.Copy> copies = new ArrayList<>();
    private final Map<DirectoryId, Long> storedBytesByDirectory = new HashMap<>();

    private long shardDelayNanos;

    LoadSample() {}

    public void addShardDelay(long delayNanos) {
        shardDelayNanos = Math.max(shardDelayNanos, delayNanos);
    }

    /** {@code traffic} is null unless the replica leads. */
    public void addReplica(ReplicaState replica, @Nullable TrafficCounter traffic) {
        DirectoryId directoryId = replica.getDirectory().getId();
        long storedBytes = replica.getLog().getStoredBytes();
        storedBytesByDirectory.merge(directoryId, storedBytes, Long::sum);
        if (!replica.getLog().getRanges().isComplete() || !replica.isAdmitted()) {
            copies.add(new LoadReport.Copy(replica.getId(), directoryId, storedBytes));
        }
        LoadReport.Partition partition = traffic == null
                ? null
                : traffic.takeSample(
                        replica, replica.getShard().getLoop().getClock().getMonotonicMs());
        if (partition != null) {
            partitionsByTopic
                    .computeIfAbsent(replica.getId().topicId(), _ -> new ArrayList<>())
                    .add(partition);
        }
    }

    LoadReport createReport(long metadataVersion, List<DataDirectory> directories) {
        return new LoadReport(
                metadataVersion,
                TimeUnit.NANOSECONDS.toMicros(shardDelayNanos),
                directories.stream()
                        .map(directory -> new LoadReport.Directory(
                                directory.getId(),
                                directory.getSpareBytes(),
                                storedBytesByDirectory.getOrDefault(directory.getId(), 0L)))
                        .toList(),
                partitionsByTopic.entrySet().stream()
                        .map(topic -> new LoadReport.Topic(topic.getKey(), topic.getValue()))
                        .toList(),
                copies);
    }
}
