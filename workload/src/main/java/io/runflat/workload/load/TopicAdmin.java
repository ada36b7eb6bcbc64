package io.runflat.workload.load;

import io.runflat.local.CommandException;
import io.runflat.local.Tasks;
import io.runflat.local.Waits;
import io.runflat.workload.history.History;
import io.runflat.workload.latency.PartitionClass.Assignment;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.errors.UnstableOffsetCommitException;

/** The admin requests of a run. Queries are repeated on retriable errors until the timeout. Thread-safe. */
final class TopicAdmin implements AutoCloseable {
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private final Clients clients;
    private final Admin admin;
    private final String topic;
    private final int partitionCount;
    private final AtomicInteger probeCount = new AtomicInteger();
    private final Set<Uuid> deletedTopicIds = ConcurrentHashMap.newKeySet();

    private volatile short mainReplicaCount = 1;

    TopicAdmin(Clients clients, History.Settings settings) {
        this(clients, clients.createAdmin(), settings);
    }

    TopicAdmin(Clients clients, Admin admin, History.Settings settings) {
        this.clients = clients;
        this.admin = admin;
        this.topic = settings.topic();
        this.partitionCount = settings.partitionCount();
    }

    /** Returns once every partition has a leader that responses. */
    void createTopic(LoadOptions options) {
        int brokerCount = runQuery(
                        "Connecting to " + clients.getBootstrapServers(),
                        () -> admin.describeCluster().nodes())
                .size();
        short replicaCount = options.getReplicationFactor(brokerCount);
        mainReplicaCount = replicaCount;
        Map<String, String> config = new HashMap<>(options.topicProperties);
        config.putIfAbsent("min.insync.replicas", Integer.toString(Math.min(2, replicaCount)));
        NewTopic newTopic = options.replicaAssignment.isEmpty()
                ? new NewTopic(topic, partitionCount, replicaCount)
                : new NewTopic(
                        topic,
                        IntStream.range(0, partitionCount)
                                .boxed()
                                .collect(Collectors.toMap(partition -> partition, options::getAssignedReplicas)));
        newTopic.configs(config);
        if (options.topic.isEmpty()) {
            createAbsentTopic(newTopic);
        } else {
            // A chosen name may be taken, which a retry could not tell from its own earlier attempt.
            Tasks.waitForResult(
                    admin.createTopics(List.of(newTopic)).all(), clients.getTimeout(), "Creating topic " + topic);
        }
        fetchEndOffsets();
    }

    /** Creates a topic that does not exist, replicated like the one of {@link #createTopic}. */
    void createFurtherTopic(String name, int count, Map<String, String> settings) {
        Map<String, String> config = new HashMap<>(settings);
        config.put("min.insync.replicas", Integer.toString(Math.min(2, mainReplicaCount)));
        createAbsentTopic(new NewTopic(name, count, mainReplicaCount).configs(config));
    }

    /** Creates a topic that does not exist, with the cluster's default replica count. */
    void createDefaultTopic(String name, int count) {
        // A producer's metadata request can auto-create the topic first, with the broker's partition count.
        if (!createAbsentTopic(new NewTopic(name, Optional.of(count), Optional.empty()))) {
            runChange(
                    "Adding partitions to topic " + name,
                    InvalidPartitionsException.class,
                    () -> admin.createPartitions(Map.of(name, NewPartitions.increaseTo(count)))
                            .all());
        }
    }

    /** Returns false if the topic already existed, possibly through an earlier attempt. */
    private boolean createAbsentTopic(NewTopic newTopic) {
        return runChange(
                "Creating topic " + newTopic.name(),
                TopicExistsException.class,
                () -> admin.createTopics(List.of(newTopic)).all());
    }

    void deleteTopic(String name) {
        Uuid topicId = fetchCurrentTopicId(name);
        // By ID, so that a delayed attempt cannot delete a later topic of that name.
        runChange(
                "Deleting topic " + name,
                UnknownTopicIdException.class,
                () -> admin.deleteTopics(TopicCollection.ofTopicIds(List.of(topicId)))
                        .all());
        deletedTopicIds.add(topicId);
    }

    /** A broker that is cut off from the controllers still describes a deleted topic of that name. */
    private Uuid fetchCurrentTopicId(String name) {
        return runQuery(
                "Describing topic " + name,
                () -> admin.describeTopics(Set.of(name)).allTopicNames().thenApply(descriptions -> {
                    Uuid topicId =
                            Objects.requireNonNull(descriptions.get(name)).topicId();
                    if (deletedTopicIds.contains(topicId)) {
                        throw new UnknownTopicIdException("topic ID " + topicId + " was deleted");
                    }
                    return topicId;
                }));
    }

    /** Returns the assignment, indexed by partition. A partition without a leader has leader ID -1. */
    List<Assignment> fetchAssignments() {
        return describeTopics(Set.of(topic)).stream()
                .flatMap(description -> description.partitions().stream())
                .sorted(Comparator.comparingInt(TopicPartitionInfo::partition))
                .map(info -> new Assignment(
                        Objects.requireNonNullElse(info.leader(), Node.noNode()).id(),
                        info.replicas().stream().map(Node::id).toList(),
                        info.isr().stream().map(Node::id).toList()))
                .toList();
    }

    /** Covers every topic, since the offsets topic needs its copies too. */
    boolean areAllReplicasInSync() {
        // One query, so that a retry omits a topic that was deleted after the listing.
        Map<String, TopicDescription> topics = runQuery(
                "Describing all topics",
                () -> admin.listTopics(new ListTopicsOptions().listInternal(true))
                        .names()
                        .toCompletionStage()
                        .thenCompose(names ->
                                admin.describeTopics(names).allTopicNames().toCompletionStage())
                        .toCompletableFuture());
        return topics.values().stream()
                .flatMap(description -> description.partitions().stream())
                .allMatch(info -> info.leader() != null
                        && info.isr().size() == info.replicas().size());
    }

    int fetchActiveControllerId() {
        return runQuery(
                        "Describing the controller quorum",
                        () -> admin.describeMetadataQuorum().quorumInfo())
                .leaderId();
    }

    /** Returns once the controllers have made a decision, the creation of an empty topic. */
    void createProbeTopic() {
        // The name is new, so it can exist only through an attempt of this call, such as one that the client repeated.
        // With one replica, a later wipe would leave the probe topic offline, as if replicas did not recover.
        createAbsentTopic(new NewTopic(
                topic + "-probe-" + probeCount.incrementAndGet(), 1, (short) Math.min(2, mainReplicaCount)));
    }

    long[] fetchStartOffsets() {
        return fetchOffsets(OffsetSpec.earliest());
    }

    long[] fetchEndOffsets() {
        return fetchOffsets(OffsetSpec.latest());
    }

    /** {@code partitions} are all of one topic. */
    long[] fetchEndOffsets(List<TopicPartition> partitions, IsolationLevel isolationLevel) {
        return fetchOffsets(partitions, OffsetSpec.latest(), isolationLevel);
    }

    /** Waits for the transactions that have sent an offset for {@code partition}. */
    OptionalLong fetchStableOffset(String groupId, TopicPartition partition) {
        var specs = Map.of(groupId, new ListConsumerGroupOffsetsSpec().topicPartitions(List.of(partition)));
        // The client omits a partition with an error, such as UNSTABLE_OFFSET_COMMIT.
        return runQuery(
                "Reading the stable offset of group " + groupId,
                () -> admin.listConsumerGroupOffsets(specs, new ListConsumerGroupOffsetsOptions().requireStable(true))
                        .partitionsToOffsetAndMetadata(groupId)
                        .thenApply(offsets -> {
                            if (!offsets.containsKey(partition)) {
                                throw new UnstableOffsetCommitException(partition + " has no stable offset");
                            }
                            OffsetAndMetadata committed = offsets.get(partition);
                            return committed == null ? OptionalLong.empty() : OptionalLong.of(committed.offset());
                        }));
    }

    /** A partition without a committed offset has 0. */
    long[] fetchCommittedOffsets(String groupId) {
        long[] offsets = new long[partitionCount];
        runQuery(
                        "Reading the offsets of group " + groupId,
                        () -> admin.listConsumerGroupOffsets(groupId).partitionsToOffsetAndMetadata())
                .forEach((partition, committed) -> {
                    if (committed != null && partition.topic().equals(topic)) {
                        offsets[partition.partition()] = committed.offset();
                    }
                });
        return offsets;
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }

    private long[] fetchOffsets(OffsetSpec spec) {
        List<TopicPartition> partitions = IntStream.range(0, partitionCount)
                .mapToObj(partition -> new TopicPartition(topic, partition))
                .toList();
        return fetchOffsets(partitions, spec, IsolationLevel.READ_UNCOMMITTED);
    }

    private long[] fetchOffsets(List<TopicPartition> partitions, OffsetSpec spec, IsolationLevel isolationLevel) {
        Map<TopicPartition, OffsetSpec> request =
                partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> spec));
        long[] offsets = new long[partitions.size()];
        runQuery(
                        "Listing the offsets of topic " + partitions.getFirst().topic(),
                        () -> admin.listOffsets(request, new ListOffsetsOptions(isolationLevel))
                                .all())
                .forEach((partition, info) -> offsets[partition.partition()] = info.offset());
        return offsets;
    }

    private Collection<TopicDescription> describeTopics(Set<String> topics) {
        return runQuery(
                        "Describing topics " + topics,
                        () -> admin.describeTopics(topics).allTopicNames())
                .values();
    }

    /** Returns false after {@code repeatError}, which follows an applied attempt whose response was lost. */
    private boolean runChange(
            String description, Class<? extends Exception> repeatError, Supplier<KafkaFuture<Void>> change) {
        return runQuery(
                description,
                () -> change.get()
                        .toCompletionStage()
                        .toCompletableFuture()
                        .thenApply(_ -> true)
                        .exceptionallyCompose(error ->
                                repeatError.isInstance(error instanceof CompletionException ? error.getCause() : error)
                                        ? CompletableFuture.completedFuture(false)
                                        : CompletableFuture.failedFuture(error)));
    }

    private <T> T runQuery(String description, Supplier<Future<T>> query) {
        long deadlineNs = System.nanoTime() + clients.getTimeout().toNanos();
        while (true) {
            try {
                return Tasks.waitForResult(query.get(), clients.getTimeout(), description);
            } catch (CommandException e) {
                if (!(e.getCause() instanceof RetriableException) || System.nanoTime() - deadlineNs >= 0) {
                    throw e;
                }
                Waits.sleepFor(RETRY_DELAY);
            }
        }
    }
}
