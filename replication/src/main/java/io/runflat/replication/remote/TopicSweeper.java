package io.runflat.replication.remote;

import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.common.TopicId;
import io.runflat.common.store.ObjectStore;
import io.runflat.control.protocol.ReportRemoteStoreRequest;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.ClusterImage;
import io.runflat.storage.RemoteLog.Verdict;
import io.runflat.storage.remote.PrefixSweep;
import io.runflat.storage.remote.RemoteStorage;
import io.runflat.storage.remote.StoreClient;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the objects of deleted topics. The controller forgets a deletion once its tombstone is in the store.
 * Tombstones stay, so that a periodic sweep finds the objects of PUTs that the store has applied late. Owned by the
 * control event loop.
 */
final class TopicSweeper {
    private static final int MAX_REPORTED_COUNT = 100;
    private static final long REPORT_TIMEOUT_MS = 5_000;

    private final RemoteStorage storage;
    private final EventLoop loop;
    private final ControllerChannel controller;

    /** The time from which each topic may be swept, in the order of those times. */
    private final SequencedMap<TopicId, Long> sweepTimesMs = new LinkedHashMap<>();

    /** Null while this broker is not the one that sweeps. */
    private @Nullable ClusterImage image;

    private long listingTimeMs = Long.MIN_VALUE;
    private boolean isStoringTombstones;
    private boolean isSweeping;

    TopicSweeper(RemoteStorage storage, EventLoop loop, ControllerChannel controller) {
        this.storage = storage;
        this.loop = loop;
        this.controller = controller;
    }

    /** A broker that takes over lists the tombstones at once, because its predecessor may not have swept them. */
    void setImage(@Nullable ClusterImage newImage) {
        listingTimeMs = image == null ? Long.MIN_VALUE : listingTimeMs;
        image = newImage;
    }

    void checkDeletions() {
        Long storeId = image == null ? null : image.remoteStorage().storeId();
        if (image == null || storeId == null) {
            return;
        }
        if (!isStoringTombstones && !image.remoteStorage().deletedTopicIds().isEmpty()) {
            storeTombstones(
                    storeId,
                    image.remoteStorage().deletedTopicIds().stream()
                            .limit(MAX_REPORTED_COUNT)
                            .toList());
        }
        if (isSweeping) {
            return;
        }
        long nowMs = loop.getClock().getMonotonicMs();
        Map.Entry<TopicId, Long> next = sweepTimesMs.firstEntry();
        if (next != null && nowMs >= next.getValue()) {
            sweepTopic(next.getKey());
        } else if (nowMs >= listingTimeMs) {
            listTombstones(nowMs);
        }
    }

    private void storeTombstones(long storeId, List<TopicId> topicIds) {
        isStoringTombstones = true;
        StoreClient client = storage.getClient();
        CompletableFuture<Void> stored = client.verifyIdentity(ObjectStore.Priority.CONTROL);
        for (TopicId topicId : topicIds) {
            stored = stored.thenCompose(_ -> client.putMarker(StoreClient.TOMBSTONE_PREFIX + topicId));
        }
        StoreClient.continueOnLoop(
                stored,
                loop,
                _ -> {
                    topicIds.forEach(this::scheduleSweep);
                    controller.send(
                            new ReportRemoteStoreRequest(storeId, topicIds),
                            REPORT_TIMEOUT_MS,
                            loop,
                            _ -> isStoringTombstones = false);
                },
                _ -> isStoringTombstones = false);
    }

    private void scheduleSweep(TopicId topicId) {
        sweepTimesMs.putIfAbsent(
                topicId,
                loop.getClock().getMonotonicMs() + storage.getCollectionTimes().deletionDelayMs());
    }

    private void listTombstones(long nowMs) {
        isSweeping = true;
        listingTimeMs = nowMs + storage.getCollectionTimes().sweepIntervalMs();
        PrefixSweep.startSweep(
                storage,
                loop,
                StoreClient.TOMBSTONE_PREFIX,
                name -> {
                    TopicId topicId = parseTopicId(name);
                    if (topicId != null) {
                        scheduleSweep(topicId);
                    }
                    return Verdict.KEEP;
                },
                hasSucceeded -> {
                    isSweeping = false;
                    listingTimeMs = hasSucceeded ? listingTimeMs : Long.MIN_VALUE;
                });
    }

    private static @Nullable TopicId parseTopicId(String name) {
        try {
            UUID uuid = UUID.fromString(name);
            return uuid.toString().equals(name)
                    ? new TopicId(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits())
                    : null;
        } catch (IllegalArgumentException _) {
            return null;
        }
    }

    /** A topic with a tombstone exists if the metadata of its deletion was lost. */
    private void sweepTopic(TopicId topicId) {
        isSweeping = true;
        sweepTimesMs.remove(topicId);
        PrefixSweep.startSweep(
                storage,
                loop,
                StoreClient.formatTopicPrefix(topicId),
                _ -> {
                    if (image == null || image.topics().containsKey(topicId)) {
                        return Verdict.STOP;
                    }
                    CodeProbes.recordHit("replication.deleted_topic_swept");
                    return Verdict.DELETE;
                },
                hasSucceeded -> {
                    isSweeping = false;
                    if (hasSucceeded) {
                        checkDeletions();
                    } else {
                        scheduleSweep(topicId);
                    }
                });
    }
}
