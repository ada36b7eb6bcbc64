package io.runflat.simulator.check;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.Partition;
import io.runflat.simulator.cluster.Scenario;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.simulator.cluster.SimulatedTier;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.ObjectKey;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.remote.StoreClient;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The assertions of {@code spec/tiering.pml}. It uses the keys in the store and the epoch histories of the leaders, and
 * no manifest. The readers check that the manifests lead to those objects.
 */
public final class TieringChecker {
    private static final long CHECK_INTERVAL_MS = 50;

    private record Epoch(PartitionId partitionId, int epoch) {}

    /** A log that still has this state needs no further check. */
    private record CheckedState(RemoteHead head, long deletionCount, List<OffsetRange> remoteRanges) {}

    private final SimulatedCluster cluster;
    private final SimulatedTier tier;
    private final HistoryChecker history;
    /** The markers of the log of each epoch's leader. A lost metadata history can assign an epoch again. */
    private final Map<Epoch, List<List<EpochMarker>>> historiesByEpoch = new HashMap<>();

    private final Map<PartitionLog, CheckedState> checkedStates = new HashMap<>();
    private long deletionCount;

    public TieringChecker(SimulatedCluster cluster, SimulatedTier tier, HistoryChecker history) {
        this.cluster = cluster;
        this.tier = tier;
        this.history = history;
        tier.getStore().setDeletionListener(this::checkDeletion);
    }

    /** Called on the replica's event loop when it opens. */
    public void observeReplica(SimulatedBroker broker, Partition partition) {
        Runnable recorder = () -> broker.getLogs(partition.getId()).forEach(this::recordHistory);
        recorder.run();
        partition.addListener(recorder);
    }

    public void checkPeriodically() {
        for (TopicInfo topic : cluster.getCommittedImage().topics().values()) {
            for (int index = 0; index < topic.partitions().size(); index++) {
                checkReplicas(
                        new PartitionId(topic.id(), index), topic.partitions().get(index));
            }
        }
        cluster.getScheduler().scheduleMs(CHECK_INTERVAL_MS, this::checkPeriodically);
    }

    private void recordHistory(PartitionLog log) {
        List<EpochMarker> markers = log.createOutline().markers();
        if (markers.isEmpty()) {
            return;
        }
        List<List<EpochMarker>> histories = historiesByEpoch.computeIfAbsent(
                new Epoch(log.getPartitionId(), markers.getLast().epoch()), _ -> new ArrayList<>());
        if (histories.stream()
                .noneMatch(known -> known.getLast().id() == markers.getLast().id())) {
            histories.add(markers);
        }
    }

    /** Only a deleted topic or a log start that the checks have accepted permits a DELETE, whenever it is applied. */
    private void checkDeletion(String key) {
        deletionCount++;
        for (TopicInfo topic : cluster.getCommittedImage().topics().values()) {
            for (int index = 0; index < topic.partitions().size(); index++) {
                PartitionId partitionId = new PartitionId(topic.id(), index);
                if (key.contains(StoreClient.formatDataPrefix(partitionId))) {
                    CodeProbes.recordHit("check.object_deletion");
                    ObjectKey object = ObjectKey.parseName(key.substring(key.lastIndexOf('/') + 1));
                    long startOffset = history.getLog(partitionId).getPermittedStartOffset();
                    checkPromise(
                            object != null && object.endOffset() <= startOffset,
                            "Tiering: %s was deleted, but no log start above %d is permitted",
                            key,
                            startOffset);
                }
            }
        }
    }

    /** The log of a replica that was removed, or of an old disk, counts as no copy. */
    private void checkReplicas(PartitionId partitionId, PartitionInfo info) {
        for (int brokerId : info.replicas()) {
            SimulatedBroker broker = cluster.getBroker(brokerId);
            Partition partition = broker.findPartition(partitionId);
            List<PartitionLog> logs = broker.getLogs(partitionId);
            if (partition != null
                    && logs.size() == 1
                    && partition.getDirectoryId().equals(info.getDirectoryId(brokerId))) {
                RemoteHead head = logs.getFirst().getRemoteHead();
                if (head != null) {
                    checkLog(broker, logs.getFirst(), head, info);
                }
            }
        }
    }

    private void checkLog(SimulatedBroker broker, PartitionLog log, RemoteHead head, PartitionInfo info) {
        long startOffset = Math.max(
                log.getStartOffset(), info.deletedPrefixes().findEndOffset(log.getEpochHistory()::findEpochEnd));
        List<OffsetRange> ranges = new ArrayList<>();
        for (OffsetRange range = log.getRanges().findRemoteRange(startOffset);
                range != null;
                range = log.getRanges().findRemoteRange(range.endOffset())) {
            ranges.add(range);
        }
        CheckedState state = new CheckedState(head, deletionCount, ranges);
        if (state.equals(checkedStates.put(log, state))) {
            return;
        }
        checkPromise(
                head.getEndOffset() <= startOffset
                        || (head.getEndOffset() <= log.getCommittedOffset()
                                && head.lastMarker().epoch()
                                        == log.getEpochHistory().findEpochOfOffset(head.getEndOffset() - 1)),
                "Tiering history: %s has %s in %s, whose committed offset is %d and whose markers are %s",
                broker,
                head,
                log.getPartitionId(),
                log.getCommittedOffset(),
                log.createOutline().markers());
        List<ObjectKey> objects = tier.listObjects(log.getPartitionId()).stream()
                .sorted(Comparator.comparingLong(ObjectKey::baseOffset))
                .toList();
        ranges.forEach(range -> checkCopy(broker, log, range, objects));
    }

    private void checkCopy(SimulatedBroker broker, PartitionLog log, OffsetRange range, List<ObjectKey> objects) {
        CodeProbes.recordHit("check.remote_range");
        long offset = range.startOffset();
        for (ObjectKey object : objects) {
            if (object.baseOffset() <= offset && offset < object.endOffset()) {
                offset = findCommonEndOffset(log, object, offset);
            }
        }
        checkPromise(
                offset >= range.endOffset(),
                "Tiering copy: %s counts %s of %s as remote, but no object has its record at offset %d: %s",
                broker,
                range,
                log.getPartitionId(),
                offset,
                objects);
    }

    /** Returns the end of the offsets from {@code offset} on at which the object has the records of {@code log}. */
    private long findCommonEndOffset(PartitionLog log, ObjectKey object, long offset) {
        long commonEndOffset = offset;
        for (List<EpochMarker> markers :
                historiesByEpoch.getOrDefault(new Epoch(log.getPartitionId(), object.lastEpoch()), List.of())) {
            long endOffset = offset;
            while (endOffset < object.endOffset()
                    && findEpoch(markers, endOffset) == log.getEpochHistory().findEpochOfOffset(endOffset)) {
                endOffset++;
            }
            commonEndOffset = Math.max(commonEndOffset, endOffset);
        }
        return commonEndOffset;
    }

    private static int findEpoch(List<EpochMarker> markers, long offset) {
        for (EpochMarker marker : markers.reversed()) {
            if (marker.offset() <= offset) {
                return marker.epoch();
            }
        }
        return -1;
    }

    /** Lists the uploads, evictions and deletions that are due in a healthy cluster without writes. */
    public List<String> findDueWork() {
        ClusterImage image = cluster.getCommittedImage();
        List<String> problems = new ArrayList<>();
        addDeletedTopics(image, problems);
        for (TopicInfo topic : image.topics().values()) {
            for (int index = 0;
                    index < topic.partitions().size() && topic.config().isTiered();
                    index++) {
                PartitionId partitionId = new PartitionId(topic.id(), index);
                int leaderId = topic.partitions().get(index).leader();
                if (leaderId >= 0) {
                    cluster.getBroker(leaderId).getLogs(partitionId).forEach(log -> addDueWork(topic, log, problems));
                }
            }
        }
        return problems;
    }

    /** Lost metadata can also forget a topic, whose objects then stay. */
    private void addDeletedTopics(ClusterImage image, List<String> problems) {
        if (tier.getStore().hasPendingWrites()
                || !image.remoteStorage().deletedTopicIds().isEmpty()) {
            problems.add("writes or tombstones are pending: " + image.remoteStorage());
        }
        Set<String> keys = tier.getStore().getObjects().keySet();
        for (String key : keys) {
            String topicId = key.split("/", 4)[2];
            if (key.contains("/data/")
                    && image.topics().keySet().stream()
                            .noneMatch(id -> id.toString().equals(topicId))
                    && (cluster.getConfig().scenario() != Scenario.METADATA_LOSS
                            || keys.stream().anyMatch(other -> other.endsWith("/deleted/" + topicId)))) {
                problems.add("a deleted topic has " + key);
            }
        }
    }

    private void addDueWork(TopicInfo topic, PartitionLog log, List<String> problems) {
        tier.listObjects(log.getPartitionId()).stream()
                .filter(object -> object.endOffset() <= log.getStartOffset())
                .forEach(object -> problems.add(
                        log.getPartitionId() + " starts at offset " + log.getStartOffset() + ", but has " + object));
        long localRetentionMs = topic.config().getLocalRetentionMs();
        if (localRetentionMs >= 0
                && localRetentionMs <= RetentionChecker.MAX_RETENTION_MS
                && !log.getRanges().listHeldRanges().isEmpty()) {
            problems.add(log.getPartitionId() + " has not evicted "
                    + log.getRanges().listHeldRanges() + " with " + log.getRemoteHead());
        }
        RemoteHead head = log.getRemoteHead();
        long retentionBytes = topic.config().retentionBytes();
        // Branches have different boundaries, so the highest end of an object at the log start is the safe one.
        long oldestEndOffset = tier.listObjects(log.getPartitionId()).stream()
                .filter(object -> object.baseOffset() <= log.getStartOffset())
                .mapToLong(ObjectKey::endOffset)
                .reduce(log.getStartOffset(), Math::max);
        long sizeBytes = head == null
                ? 0
                : history.getLog(log.getPartitionId()).measureBytes(oldestEndOffset, head.getEndOffset());
        if (retentionBytes >= 0 && sizeBytes > retentionBytes && sizeBytes != Long.MAX_VALUE) {
            problems.add(log.getPartitionId() + " retains " + sizeBytes + " bytes in the objects from offset "
                    + oldestEndOffset + " under " + topic.config());
        }
    }
}
