package io.runflat.kafka.restore;

import io.runflat.common.Clock;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.kafka.restore.RestoreReport.RestoredPartition;
import io.runflat.replication.catalog.GroupCatalog;
import io.runflat.replication.catalog.TopicCatalog;
import io.runflat.storage.remote.BucketReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Creates a source cluster's topics in a running cluster, produces their records, and then commits the translated group
 * offsets. It can only read the bucket, and the new topics share no object with the source.
 */
public final class ClusterRestore {
    private static final int COPY_THREAD_COUNT = 8;
    private static final int CONCURRENT_COMMIT_COUNT = 100;

    /**
     * @param source {@code CLUSTER_ID/FORMATION_ID}, or null if the bucket has one cluster
     * @param topicNames empty for all topics
     * @param clientSettings those of a Kafka client of the running cluster
     */
    public record Request(@Nullable String source, Set<String> topicNames, Map<String, String> clientSettings) {}

    private final Consumer<String> progress;
    private final List<String> problems = new ArrayList<>();

    private ClusterRestore(Consumer<String> progress) {
        this.progress = progress;
    }

    /** {@code progress} is called from several threads. */
    public static RestoreReport restoreCluster(BucketReader bucket, Request request, Consumer<String> progress)
            throws IOException, InterruptedException {
        try {
            return new ClusterRestore(progress).runRequest(new RetryingBucket(bucket, progress), request);
        } catch (KafkaException e) {
            throw new IOException(
                    e.getMessage()
                            + (e.getCause() == null ? "" : ": " + e.getCause().getMessage()),
                    e);
        }
    }

    private RestoreReport runRequest(BucketReader bucket, Request request) throws IOException, InterruptedException {
        SourceCluster source = SourceCluster.openCluster(bucket, request.source(), problems::add);
        List<TopicCatalog.Topic> topics = source.selectTopics(request.topicNames());
        progress.accept("Restoring " + topics.size() + " topics with --source " + source.getName());
        try (TargetCluster target = new TargetCluster(request.clientSettings())) {
            target.createTopics(topics, /* validateOnly= */ true);
            Map<PartitionId, PartitionCopy> copies = source.planCopies(topics);
            List<GroupCatalog.Group> groups = source.readGroups();
            for (GroupCatalog.Group group : groups) {
                for (GroupCatalog.Offset offset : group.offsets()) {
                    PartitionCopy copy = copies.get(offset.partitionId());
                    if (copy != null) {
                        copy.addGroupOffset(offset);
                    }
                }
            }
            List<RestoredPartition> partitions = writeTopics(target, topics, copies.values());
            int groupCount = commitGroups(target, groups, topics, copies);
            return new RestoreReport(
                    source.getName(),
                    source.getCatalogTime().toString(),
                    source.getCompleteTime().toString(),
                    topics.stream().map(TopicCatalog.Topic::name).toList(),
                    partitions,
                    groupCount,
                    copies.values().stream()
                            .flatMap(copy -> copy.getMissingRanges().stream())
                            .toList(),
                    problems);
        }
    }

    private List<RestoredPartition> writeTopics(
            TargetCluster target, List<TopicCatalog.Topic> topics, Collection<PartitionCopy> copies)
            throws IOException, InterruptedException {
        ExecutorService threads = Executors.newFixedThreadPool(
                COPY_THREAD_COUNT,
                Thread.ofPlatform().daemon().name("restore-", 0).factory());
        try {
            target.createTopics(topics, /* validateOnly= */ false);
            long startTimeMs = Clock.SYSTEM.getMonotonicMs();
            CompletionService<RestoredPartition> completions = new ExecutorCompletionService<>(threads);
            List<Future<RestoredPartition>> results = copies.stream()
                    .map(copy -> completions.submit(() -> target.writePartition(copy)))
                    .toList();
            for (int count = 1; count <= results.size(); count++) {
                Future<RestoredPartition> result = completions.take();
                TargetCluster.awaitResult(result, "The copy has stopped");
                RestoredPartition partition = result.resultNow();
                progress.accept("Copied %d records of %s-%d (%d of %d partitions)"
                        .formatted(
                                partition.recordCount(),
                                partition.topic(),
                                partition.partition(),
                                count,
                                results.size()));
            }
            target.restoreSettings(topics, Clock.SYSTEM.getMonotonicMs() - startTimeMs, problems::add);
            return results.stream().map(Future::resultNow).toList();
        } catch (IOException e) {
            throw new IOException(
                    e.getMessage() + "\nThe topics of this restore are incomplete. Delete them, and then repeat it", e);
        } finally {
            threads.shutdownNow();
        }
    }

    /** A group's position in an untiered topic becomes 0, so that it skips none of the new records. */
    private int commitGroups(
            TargetCluster target,
            List<GroupCatalog.Group> groups,
            List<TopicCatalog.Topic> topics,
            Map<PartitionId, PartitionCopy> copies)
            throws InterruptedException {
        Map<TopicId, TopicCatalog.Topic> topicsById =
                topics.stream().collect(Collectors.toMap(TopicCatalog.Topic::id, topic -> topic));
        int groupCount = 0;
        for (List<GroupCatalog.Group> part : groups.stream()
                .gather(Gatherers.windowFixed(CONCURRENT_COMMIT_COUNT))
                .toList()) {
            Map<String, Future<Void>> commits = new LinkedHashMap<>();
            for (GroupCatalog.Group group : part) {
                Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
                for (GroupCatalog.Offset offset : group.offsets()) {
                    TopicCatalog.Topic topic =
                            topicsById.get(offset.partitionId().topicId());
                    PartitionCopy copy = copies.get(offset.partitionId());
                    // A negative offset is no position, so the group starts at its auto.offset.reset.
                    if (topic != null
                            && offset.partitionId().index() < topic.partitionCount()
                            && offset.offset() >= 0) {
                        offsets.put(
                                new TopicPartition(
                                        topic.name(), offset.partitionId().index()),
                                new OffsetAndMetadata(
                                        copy == null ? 0 : copy.translateOffset(offset), offset.metadata()));
                    }
                }
                if (!offsets.isEmpty()) {
                    commits.put(
                            "The offsets of group " + group.groupId() + " " + formatOffsets(offsets),
                            target.commitOffsets(group.groupId(), offsets));
                }
            }
            for (Map.Entry<String, Future<Void>> commit : commits.entrySet()) {
                try {
                    TargetCluster.awaitResult(commit.getValue(), commit.getKey());
                    groupCount++;
                } catch (IOException e) {
                    problems.add(String.valueOf(e.getMessage()));
                }
            }
        }
        return groupCount;
    }

    /** Lets an operator commit them later. */
    private static String formatOffsets(Map<TopicPartition, OffsetAndMetadata> offsets) {
        return offsets.entrySet().stream()
                .map(entry -> entry.getKey() + "=" + entry.getValue().offset())
                .sorted(Comparator.naturalOrder())
                .collect(Collectors.joining(", ", "(new offsets ", ")"));
    }
}
