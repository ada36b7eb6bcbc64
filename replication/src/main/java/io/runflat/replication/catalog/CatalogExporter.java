package io.runflat.replication.catalog;

import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.Partition;
import io.runflat.replication.Shard;
import io.runflat.replication.Shards;
import io.runflat.storage.remote.RemoteStorage;
import io.runflat.storage.remote.StoreClient;
import io.runflat.storage.remote.VersionedObjects;
import io.runflat.storage.remote.VersionedObjects.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Stores a broker's part of the catalog when it has changed, once the cluster has a tiered topic. Only a deletion waits
 * for it. Each export is a sequence of steps that never overlap, on whichever thread completes the last.
 */
public final class CatalogExporter {
    private static final long EXPORT_INTERVAL_MS = 10_000;
    private static final long STORED_TOPICS_CHECK_INTERVAL_MS = EXPORT_INTERVAL_MS + 2_000;
    private static final long MIN_TOPIC_INTERVAL_MS = 100;
    private static final long MAX_TOPIC_INTERVAL_MS = 1_000;
    private static final long RETRY_INTERVAL_MS = 1_000;

    /** The pause after an export of the topics, as a multiple of its duration. */
    private static final int TOPIC_PAUSE_FACTOR = 9;

    /** One broker that cannot reach the store must not keep a deletion out of it. */
    private static final int TOPIC_EXPORTER_COUNT = 3;

    private static final CompletableFuture<Void> UNCHANGED = CompletableFuture.completedFuture(null);

    private final int brokerId;
    private final RemoteStorage storage;
    private final EventLoop loop;
    private final Shards shards;
    private final GroupCatalog.Source groups;
    private final Map<PartitionId, Version> exportedGroupVersions = new HashMap<>();

    /** Owned by the loop. Stays true, so that the deletion of the last tiered topic is exported. */
    private boolean hasSeenTieredTopic;

    private long checkedImageVersion = -1;
    private final AtomicLong requestedImageVersion = new AtomicLong(-1);

    /** The store has the topics of this version or of a later one. */
    private volatile long exportedImageVersion = -1;

    private long lastCheckImageVersion = -1;
    private long comparedImageVersion = -1;
    private long topicExportTimeMs;
    private @Nullable List<TopicCatalog.Topic> exportedTopics;

    /** Null until the catalog of this broker's previous process is loaded. */
    private @Nullable ReplicaCatalog exportedReplicas;

    private long replicaExportCount;

    public CatalogExporter(
            int brokerId, RemoteStorage storage, EventLoop loop, Shards shards, GroupCatalog.Source groups) {
        this.brokerId = brokerId;
        this.storage = storage;
        this.loop = loop;
        this.shards = shards;
        this.groups = groups;
    }

    /** Call on the loop. */
    public void start() {
        repeatExport(
                this::exportTopics,
                durationMs ->
                        Math.clamp(TOPIC_PAUSE_FACTOR * durationMs, MIN_TOPIC_INTERVAL_MS, MAX_TOPIC_INTERVAL_MS));
        repeatExport(this::exportPartitions, _ -> EXPORT_INTERVAL_MS);
        repeatExport(this::checkStoredTopics, _ -> STORED_TOPICS_CHECK_INTERVAL_MS);
    }

    /** Returns whether the store has the topics as they are now, or later ones. Both steps are thread-safe. */
    BooleanSupplier requestTopicExport() {
        long imageVersion = shards.getImage().version();
        requestedImageVersion.accumulateAndGet(imageVersion, Math::max);
        return () -> exportedImageVersion >= imageVersion;
    }

    private void repeatExport(Function<ClusterImage, CompletableFuture<Void>> export, LongUnaryOperator getPauseMs) {
        Runnable next = () -> repeatExport(export, getPauseMs);
        ClusterImage image = shards.getImage();
        if (!isEnabled(image)) {
            loop.scheduleMs(MIN_TOPIC_INTERVAL_MS, next);
            return;
        }
        long startMs = loop.getClock().getMonotonicMs();
        StoreClient.continueOnLoop(
                export.apply(image),
                loop,
                _ -> loop.scheduleMs(getPauseMs.applyAsLong(loop.getClock().getMonotonicMs() - startMs), next),
                _ -> loop.scheduleMs(RETRY_INTERVAL_MS, next));
    }

    private boolean isEnabled(ClusterImage image) {
        if (!hasSeenTieredTopic && image.version() != checkedImageVersion) {
            checkedImageVersion = image.version();
            hasSeenTieredTopic = image.topics().values().stream()
                    .anyMatch(topic -> topic.config().isTiered());
        }
        return hasSeenTieredTopic || requestedImageVersion.get() >= 0;
    }

    /** Equal topics are stored again after an interval, because another broker may have stored others in between. */
    private CompletableFuture<Void> exportTopics(ClusterImage image) {
        long nowMs = loop.getClock().getMonotonicMs();
        boolean isRequested = requestedImageVersion.get() > exportedImageVersion;
        boolean isDue = isRequested || nowMs - topicExportTimeMs >= EXPORT_INTERVAL_MS;
        if (image.version() == (isDue ? exportedImageVersion : comparedImageVersion)
                || !(isRequested || isTopicExporter(image))) {
            return UNCHANGED;
        }
        long timeMs = loop.getClock().getWallClockMs();
        return CompletableFuture.supplyAsync(
                        () -> image.topicsByName().values().stream()
                                .map(TopicCatalog::describeTopic)
                                .toList(),
                        storage.getWorkers())
                .thenCompose(topics -> addLostPartitions(topics, image))
                .thenComposeAsync(
                        topics -> !isDue && topics.equals(exportedTopics)
                                ? UNCHANGED
                                : storeTopics(new TopicCatalog(timeMs, topics), image.version(), nowMs),
                        storage.getWorkers())
                .thenRun(() -> comparedImageVersion = image.version());
    }

    /**
     * After an accepted loss of metadata, only the stored catalog names the partitions that the lost part had added.
     */
    private CompletableFuture<List<TopicCatalog.Topic>> addLostPartitions(
            List<TopicCatalog.Topic> topics, ClusterImage image) {
        if (!retainsUnassignedLogs(image)) {
            return CompletableFuture.completedFuture(topics);
        }
        return VersionedObjects.loadLatest(storage, TopicCatalog.PREFIX, TopicCatalog.CODEC::decode)
                .thenApply(stored -> stored.map(catalog -> catalog.addLostPartitions(
                                topics, image.remoteStorage().deletedTopicIds()))
                        .orElse(topics));
    }

    private static boolean retainsUnassignedLogs(ClusterImage image) {
        return image.brokers().keySet().stream().anyMatch(image.overrides()::retainsUnassignedLogs);
    }

    /** The usual exporters may all have lost the store, so any broker replaces a catalog that has fallen behind. */
    private CompletableFuture<Void> checkStoredTopics(ClusterImage image) {
        long expectedVersion = lastCheckImageVersion;
        return VersionedObjects.findLatestMajorVersion(storage.getClient(), TopicCatalog.PREFIX)
                .thenAccept(storedVersion -> {
                    lastCheckImageVersion = image.version();
                    if (storedVersion < expectedVersion) {
                        requestedImageVersion.accumulateAndGet(expectedVersion, Math::max);
                    }
                });
    }

    private boolean isTopicExporter(ClusterImage image) {
        return image.brokers().values().stream()
                .filter(broker -> !broker.fenced())
                .limit(TOPIC_EXPORTER_COUNT)
                .anyMatch(broker -> broker.id() == brokerId);
    }

    private CompletableFuture<Void> storeTopics(TopicCatalog catalog, long imageVersion, long nowMs) {
        // A PUT that fails may still be applied.
        exportedTopics = null;
        return storeVersion(
                        TopicCatalog.PREFIX, new Version(imageVersion, brokerId), TopicCatalog.CODEC.encode(catalog))
                .thenRun(() -> {
                    exportedTopics = catalog.topics();
                    topicExportTimeMs = nowMs;
                    exportedImageVersion = imageVersion;
                });
    }

    /** The replicas follow the groups, even after a failure, and state which of the groups are current. */
    private CompletableFuture<Void> exportPartitions(ClusterImage image) {
        long timeMs = loop.getClock().getWallClockMs();
        List<ReplicaCatalog.Leadership> leaderships = new ArrayList<>();
        // Without a lease, another broker may lead.
        Consumer<PartitionId> onCurrent =
                shards.hasLease() ? id -> leaderships.add(new ReplicaCatalog.Leadership(id, timeMs)) : _ -> {};
        CompletableFuture<Void> exportedGroups = exportGroups(image, onCurrent);
        List<ReplicaCatalog.Replica> replicas = new ArrayList<>();
        CompletableFuture<Void> captured = exportedGroups.exceptionally(_ -> null);
        for (Shard shard : shards.getShards()) {
            captured = captured.thenRunAsync(() -> addReplicas(shard, replicas, onCurrent), shard.getLoop());
        }
        return captured.thenCompose(_ -> loadExportedReplicas())
                .thenComposeAsync(
                        earlier -> storeReplicas(new ReplicaCatalog(replicas, leaderships), earlier, image),
                        storage.getWorkers())
                .thenCompose(_ -> exportedGroups);
    }

    private CompletableFuture<ReplicaCatalog> loadExportedReplicas() {
        return exportedReplicas != null
                ? CompletableFuture.completedFuture(exportedReplicas)
                : VersionedObjects.loadLatest(storage, formatReplicaPrefix(), ReplicaCatalog.CODEC::decode)
                        .thenApply(stored -> stored.orElse(ReplicaCatalog.EMPTY));
    }

    private CompletableFuture<Void> storeReplicas(ReplicaCatalog current, ReplicaCatalog earlier, ClusterImage image) {
        boolean retainsAll = retainsUnassignedLogs(image);
        ReplicaCatalog merged = current.mergeEarlier(earlier, id -> retainsAll || isHosted(image, id));
        // A restarted broker has registered, so its image is newer.
        Version version = new Version(image.version(), replicaExportCount++);
        return (merged.equals(earlier)
                        ? UNCHANGED
                        : storeVersion(formatReplicaPrefix(), version, ReplicaCatalog.CODEC.encode(merged)))
                .thenRun(() -> exportedReplicas = merged);
    }

    private String formatReplicaPrefix() {
        return ReplicaCatalog.PREFIX + brokerId + "/";
    }

    private boolean isHosted(ClusterImage image, PartitionId id) {
        TopicInfo topic = image.topics().get(id.topicId());
        return topic != null
                && id.index() < topic.partitions().size()
                && topic.partitions().get(id.index()).replicas().contains(brokerId);
    }

    private static void addReplicas(
            Shard shard, List<ReplicaCatalog.Replica> replicas, Consumer<PartitionId> onCurrent) {
        for (Partition partition : shard.getPartitions()) {
            if (!partition.isClosed() && partition.getTopic().config().isTiered()) {
                long startOffset = partition.getLogStartOffset();
                long offset = partition.getHighWatermark();
                replicas.add(new ReplicaCatalog.Replica(
                        partition.getId(),
                        startOffset,
                        new LogPosition(partition.getEpochHistory().findEpochOfOffset(offset), offset),
                        startOffset < offset ? partition.getEpochHistory().findEpochOfOffset(startOffset) : null));
                if (partition.isEpochMarkerCommitted()) {
                    onCurrent.accept(partition.getId());
                }
            }
        }
    }

    private CompletableFuture<Void> exportGroups(ClusterImage image, Consumer<PartitionId> onCurrent) {
        TopicInfo topic = image.topicsByName().get(TopicInfo.OFFSETS_TOPIC_NAME);
        CompletableFuture<Void> exported = UNCHANGED;
        for (int index = 0; topic != null && index < topic.partitions().size(); index++) {
            PartitionId partitionId = new PartitionId(topic.id(), index);
            if (topic.partitions().get(index).leader() == brokerId) {
                // A failure ends the sequence's result, but not the exports of the other partitions.
                exported = CompletableFuture.allOf(
                        exported,
                        exported.exceptionally(_ -> null)
                                .thenCompose(_ -> exportOffsetsPartition(partitionId, onCurrent)));
            }
        }
        return exported;
    }

    private CompletableFuture<Void> exportOffsetsPartition(PartitionId partitionId, Consumer<PartitionId> onCurrent) {
        CompletableFuture<GroupCatalog.@Nullable Snapshot> captured = new CompletableFuture<>();
        groups.captureOffsets(partitionId, captured::complete);
        return captured.thenComposeAsync(
                snapshot -> snapshot == null
                        ? UNCHANGED
                        : storeGroups(partitionId, snapshot).thenRun(() -> onCurrent.accept(partitionId)),
                storage.getWorkers());
    }

    private CompletableFuture<Void> storeGroups(PartitionId partitionId, GroupCatalog.Snapshot snapshot) {
        return snapshot.version().equals(exportedGroupVersions.get(partitionId))
                ? UNCHANGED
                : storeVersion(
                                GroupCatalog.PREFIX + partitionId.index() + "/",
                                snapshot.version(),
                                GroupCatalog.CODEC.encode(snapshot.content().get()))
                        .thenRun(() -> exportedGroupVersions.put(partitionId, snapshot.version()));
    }

    private CompletableFuture<Void> storeVersion(String prefix, Version version, byte[] value) {
        CodeProbes.recordHit("replication.catalog_exported");
        return VersionedObjects.storeVersion(storage.getClient(), prefix, version, value);
    }
}
