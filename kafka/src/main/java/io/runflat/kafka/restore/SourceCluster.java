package io.runflat.kafka.restore;

import io.runflat.common.MalformedDataException;
import io.runflat.common.PartitionId;
import io.runflat.common.codec.MessageCodec;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.catalog.GroupCatalog;
import io.runflat.replication.catalog.ReplicaCatalog;
import io.runflat.replication.catalog.TopicCatalog;
import io.runflat.storage.ObjectKey;
import io.runflat.storage.remote.BucketReader;
import io.runflat.storage.remote.StoreClient;
import io.runflat.storage.remote.VersionedObjects;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The catalog and the objects of one cluster in a bucket. */
final class SourceCluster {
    private static final Pattern NAME = Pattern.compile("[\\w-]+/[0-9a-f]{16}");
    private static final Pattern TOPIC_ID = Pattern.compile("[0-9a-f-]{36}");
    private static final Pattern DATA_NAME = Pattern.compile("(\\d{1,9})/data/(.+)");

    private final BucketReader bucket;
    private final String name;
    private final String prefix;
    private final TopicCatalog catalog;
    private final Consumer<String> problems;
    private final ExportTimes exportTimes;

    private SourceCluster(BucketReader bucket, String name, TopicCatalog catalog, Consumer<String> problems) {
        this.bucket = bucket;
        this.name = name;
        this.prefix = name + "/";
        this.catalog = catalog;
        this.problems = problems;
        this.exportTimes = new ExportTimes(catalog.timeMs());
    }

    /**
     * @param requestedName {@code CLUSTER_ID/FORMATION_ID}, or null for the only cluster with a catalog
     * @param problems receives what cannot be restored
     */
    static SourceCluster openCluster(BucketReader bucket, @Nullable String requestedName, Consumer<String> problems)
            throws IOException {
        if (requestedName != null && !NAME.matcher(requestedName).matches()) {
            throw new IOException("Invalid --source " + requestedName + ": expected CLUSTER_ID/FORMATION_ID");
        }
        String name = requestedName == null ? findOnlyCluster(bucket) : requestedName;
        TopicCatalog catalog;
        try {
            catalog = readCatalog(bucket, name);
        } catch (MalformedDataException e) {
            throw new IOException(
                    "The catalog of topics is damaged, so deleted records cannot be told from others: "
                            + e.getMessage(),
                    e);
        }
        if (catalog == null) {
            throw new IOException("The store has no object under " + name + "/" + TopicCatalog.PREFIX);
        }
        return new SourceCluster(bucket, name, catalog, problems);
    }

    private static @Nullable TopicCatalog readCatalog(BucketReader bucket, String name) throws IOException {
        return VersionedObjects.readLatest(bucket, name + "/" + TopicCatalog.PREFIX, TopicCatalog.CODEC::decode);
    }

    private static String findOnlyCluster(BucketReader bucket) throws IOException {
        List<String> names = new ArrayList<>();
        for (String clusterId : bucket.listChildren("")) {
            for (String formationId : bucket.listChildren(clusterId + "/")) {
                String name = clusterId + "/" + formationId;
                if (NAME.matcher(name).matches()
                        && !bucket.listNames(name + "/" + TopicCatalog.PREFIX).isEmpty()) {
                    names.add(name);
                }
            }
        }
        if (names.size() == 1) {
            return names.getFirst();
        }
        StringBuilder message = new StringBuilder(
                names.isEmpty()
                        ? "remote.storage.url has no catalog of a cluster with tiered topics"
                        : "remote.storage.url has several clusters. Select one:");
        for (String name : names) {
            message.append("\n  --source ")
                    .append(name)
                    .append("  (")
                    .append(describeCluster(bucket, name))
                    .append(')');
        }
        throw new IOException(message.toString());
    }

    private static String describeCluster(BucketReader bucket, String name) throws IOException {
        try {
            TopicCatalog catalog = readCatalog(bucket, name);
            return catalog == null
                    ? "no catalog"
                    : catalog.topics().size() + " topics at " + Instant.ofEpochMilli(catalog.timeMs());
        } catch (MalformedDataException _) {
            return "damaged catalog";
        }
    }

    String getName() {
        return name;
    }

    Instant getCatalogTime() {
        return Instant.ofEpochMilli(catalog.timeMs());
    }

    /** Call after {@link #planCopies} and {@link #readGroups}. */
    Instant getCompleteTime() {
        return exportTimes.getCompleteTime();
    }

    /** Returns the topics with {@code names}, or all if that is empty. Omits those that have a tombstone. */
    List<TopicCatalog.Topic> selectTopics(Set<String> names) throws IOException {
        Set<String> deletedIds = new HashSet<>(bucket.listNames(prefix + StoreClient.TOMBSTONE_PREFIX));
        Set<String> unknownNames = new HashSet<>(names);
        Set<String> usedNames = new HashSet<>();
        List<TopicCatalog.Topic> topics = new ArrayList<>();
        for (TopicCatalog.Topic topic : catalog.topics()) {
            if (topic.name().equals(TopicInfo.OFFSETS_TOPIC_NAME)
                    || !(names.isEmpty() || names.contains(topic.name()))) {
                continue;
            }
            unknownNames.remove(topic.name());
            if (deletedIds.contains(topic.id().toString())) {
                problems.accept("Topic " + topic.name() + ": the bucket has a tombstone for it");
            } else {
                topics.add(usedNames.add(topic.name()) ? topic : renameLostTopic(topic));
            }
        }
        if (!unknownNames.isEmpty()) {
            throw new IOException("Cluster " + name + " has no topics "
                    + unknownNames.stream().sorted().toList());
        }
        if (names.isEmpty()) {
            reportUnlistedTopics(deletedIds);
        }
        return topics;
    }

    /** After a loss of metadata, an operator may have created another topic with the name of a lost one. */
    private TopicCatalog.Topic renameLostTopic(TopicCatalog.Topic topic) {
        String newName = "lost-" + topic.id();
        problems.accept("The name of the topic " + topic.name() + " that the metadata has lost: it is now " + newName);
        return topic.withName(newName);
    }

    private void reportUnlistedTopics(Set<String> deletedIds) throws IOException {
        Set<String> knownIds = new HashSet<>(deletedIds);
        catalog.topics().forEach(topic -> knownIds.add(topic.id().toString()));
        for (String child : bucket.listChildren(prefix)) {
            if (TOPIC_ID.matcher(child).matches() && !knownIds.contains(child)) {
                problems.accept("The objects under " + prefix + child + "/: the catalog has no such topic");
            }
        }
    }

    /** Has an entry for each partition of a tiered topic. */
    Map<PartitionId, PartitionCopy> planCopies(List<TopicCatalog.Topic> topics) throws IOException {
        Map<PartitionId, List<ReplicaCatalog.Replica>> replicas = readReplicas();
        Map<PartitionId, PartitionCopy> copies = new LinkedHashMap<>();
        for (TopicCatalog.Topic topic : topics) {
            if (topic.tieredPartitions().isEmpty()) {
                problems.accept("The records of topic " + topic.name() + ": it was not tiered, and is now empty");
                continue;
            }
            exportTimes.reportOutdatedPartitions(topic, _ -> true, "Any further records", problems);
            Map<Integer, List<ObjectKey>> keys = listObjects(topic);
            for (int index = 0; index < topic.tieredPartitions().size(); index++) {
                PartitionId id = new PartitionId(topic.id(), index);
                SourceHistory history =
                        new SourceHistory(topic.tieredPartitions().get(index));
                List<ReplicaCatalog.Replica> partitionReplicas = replicas.getOrDefault(id, List.of());
                var source = new BatchCursor.Source(
                        bucket,
                        prefix + StoreClient.formatDataPrefix(id),
                        Objects.requireNonNullElse(keys.remove(index), List.of()),
                        history,
                        history.findStartEpoch(partitionReplicas));
                copies.put(id, new PartitionCopy(new TopicPartition(topic.name(), index), source, partitionReplicas));
            }
            keys.keySet()
                    .forEach(index -> problems.accept(
                            "Partition " + topic.name() + "-" + index + ": it is newer than the catalog"));
        }
        return copies;
    }

    private Map<Integer, List<ObjectKey>> listObjects(TopicCatalog.Topic topic) throws IOException {
        Map<Integer, List<ObjectKey>> keys = new HashMap<>();
        for (String objectName : bucket.listNames(prefix + StoreClient.formatTopicPrefix(topic.id()))) {
            Matcher matcher = DATA_NAME.matcher(objectName);
            ObjectKey key = matcher.matches() ? ObjectKey.parseName(matcher.group(2)) : null;
            if (key != null) {
                keys.computeIfAbsent(Integer.parseInt(matcher.group(1)), _ -> new ArrayList<>())
                        .add(key);
            }
        }
        keys.values().forEach(list -> list.sort(Comparator.comparingLong(ObjectKey::baseOffset)));
        return keys;
    }

    private Map<PartitionId, List<ReplicaCatalog.Replica>> readReplicas() throws IOException {
        Map<PartitionId, List<ReplicaCatalog.Replica>> replicas = new HashMap<>();
        for (String brokerId : bucket.listChildren(prefix + ReplicaCatalog.PREFIX)) {
            ReplicaCatalog part = readPart(
                    ReplicaCatalog.PREFIX + brokerId,
                    ReplicaCatalog.CODEC,
                    "The log starts and ends of broker " + brokerId);
            if (part == null) {
                continue;
            }
            part.leaderships().forEach(exportTimes::addLeadership);
            for (ReplicaCatalog.Replica replica : part.replicas()) {
                replicas.computeIfAbsent(replica.partitionId(), _ -> new ArrayList<>())
                        .add(replica);
            }
        }
        return replicas;
    }

    /** Call after {@link #planCopies}. */
    List<GroupCatalog.Group> readGroups() throws IOException {
        TopicCatalog.Topic offsetsTopic = catalog.topics().stream()
                .filter(topic -> topic.name().equals(TopicInfo.OFFSETS_TOPIC_NAME))
                .findAny()
                .orElse(null);
        if (offsetsTopic == null) {
            return List.of();
        }
        List<GroupCatalog.Group> groups = new ArrayList<>();
        List<Integer> missingIndexes = new ArrayList<>();
        Set<String> storedIndexes = Set.copyOf(bucket.listChildren(prefix + GroupCatalog.PREFIX));
        for (int index = 0; index < offsetsTopic.partitionCount(); index++) {
            if (!storedIndexes.contains(Integer.toString(index))) {
                missingIndexes.add(index);
                continue;
            }
            GroupCatalog part = readPart(
                    GroupCatalog.PREFIX + index,
                    GroupCatalog.CODEC,
                    "The groups of " + TopicInfo.OFFSETS_TOPIC_NAME + "-" + index);
            groups.addAll(part == null ? List.of() : part.groups());
        }
        if (!missingIndexes.isEmpty()) {
            problems.accept("The groups of " + TopicInfo.OFFSETS_TOPIC_NAME + " partitions " + missingIndexes
                    + ": they have no object");
        }
        exportTimes.reportOutdatedPartitions(
                offsetsTopic, index -> !missingIndexes.contains(index), "Any later commits by the groups", problems);
        return groups;
    }

    private <T> @Nullable T readPart(String path, MessageCodec<T> codec, String description) throws IOException {
        try {
            T part = VersionedObjects.readLatest(bucket, prefix + path + "/", codec::decode);
            if (part == null) {
                problems.accept(description + ": they have no object");
            }
            return part;
        } catch (MalformedDataException e) {
            problems.accept(description + ": " + e.getMessage());
            return null;
        }
    }
}
