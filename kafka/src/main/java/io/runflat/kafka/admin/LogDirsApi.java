package io.runflat.kafka.admin;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterReplicaDirectoriesRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.Outcome;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.protocol.ControllerErrors;
import io.runflat.kafka.protocol.Partitions;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Partition;
import io.runflat.replication.Shard;
import io.runflat.replication.Shards;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.VolumeSpace;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.AlterReplicaLogDirsRequestData;
import org.apache.kafka.common.message.AlterReplicaLogDirsResponseData;
import org.apache.kafka.common.message.AlterReplicaLogDirsResponseData.AlterReplicaLogDirPartitionResult;
import org.apache.kafka.common.message.AlterReplicaLogDirsResponseData.AlterReplicaLogDirTopicResult;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsPartition;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsResult;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * AlterReplicaLogDirs and DescribeLogDirs. The latter reads only memory, so it answers during a disk stall and does not
 * report the volume's size.
 */
public final class LogDirsApi implements ApiFamily {
    private record DirectoryReport(DataDirectory directory, SortedMap<String, DescribeLogDirsTopic> topics) {}

    private final int brokerId;
    private final ControllerChannel controller;
    private final Shards shards;
    private final List<DataDirectory> directories;

    public LogDirsApi(int brokerId, Shards shards, List<DataDirectory> directories, ControllerChannel controller) {
        this.brokerId = brokerId;
        this.controller = controller;
        this.shards = shards;
        this.directories = directories;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.DESCRIBE_LOG_DIRS,
                1,
                5,
                DescribeLogDirsRequestData.class,
                AccessRule.requireClusterOperation(AclOperation.DESCRIBE),
                this::describeLogDirs);
        registry.registerApi(
                ApiKeys.ALTER_REPLICA_LOG_DIRS,
                1,
                2,
                AlterReplicaLogDirsRequestData.class,
                AccessRule.requireClusterOperation(AclOperation.ALTER),
                this::alterReplicaLogDirs);
    }

    private void alterReplicaLogDirs(AlterReplicaLogDirsRequestData request, RequestContext context) {
        ClusterImage image = shards.getImage();
        Map<String, AlterReplicaLogDirTopicResult> results = new LinkedHashMap<>();
        var batch = new ControllerBatch<AlterReplicaDirectoriesRequest.Replica, Outcome>(controller, context);
        for (var target : request.dirs()) {
            DataDirectory directory = findDirectory(target.path());
            for (var topic : target.topics()) {
                var topicResult = results.computeIfAbsent(
                        topic.name(), name -> new AlterReplicaLogDirTopicResult().setTopicName(name));
                for (int index : topic.partitions()) {
                    var result = new AlterReplicaLogDirPartitionResult().setPartitionIndex(index);
                    topicResult.partitions().add(result);
                    PartitionId partitionId =
                            Partitions.findPartitionId(image.topicsByName().get(topic.name()), index);
                    if (directory == null) {
                        result.setErrorCode(Errors.LOG_DIR_NOT_FOUND.code());
                    } else if (directory.getHealth() == DirectoryHealth.FAILED) {
                        result.setErrorCode(Errors.KAFKA_STORAGE_ERROR.code());
                    } else if (image.clusterVersion() < ClusterVersion.BALANCING) {
                        result.setErrorCode(Errors.UNSUPPORTED_VERSION.code());
                    } else if (partitionId == null) {
                        result.setErrorCode(Errors.REPLICA_NOT_AVAILABLE.code());
                    } else {
                        batch.addElement(
                                new AlterReplicaDirectoriesRequest.Replica(partitionId, directory.getId()),
                                outcome -> result.setErrorCode(
                                        convertError(outcome.error()).code()));
                    }
                }
            }
        }
        batch.sendRequest(
                replicas -> new AlterReplicaDirectoriesRequest(brokerId, replicas),
                Outcome.Response::outcomes,
                () -> context.sendResponse(
                        new AlterReplicaLogDirsResponseData().setResults(List.copyOf(results.values()))));
    }

    private @Nullable DataDirectory findDirectory(String path) {
        return directories.stream()
                .filter(directory ->
                        directory.getPath().toAbsolutePath().toString().equals(path)
                                || (directory.getPath().toAbsolutePath() + "/").equals(path))
                .findFirst()
                .orElse(null);
    }

    /** Kafka's tool repeats the request while the replica is not available. */
    private static Errors convertError(ControllerError error) {
        return error == ControllerError.INELIGIBLE_REPLICA || error == ControllerError.UNKNOWN_TOPIC_ID
                ? Errors.REPLICA_NOT_AVAILABLE
                : ControllerErrors.convertError(error);
    }

    private void describeLogDirs(DescribeLogDirsRequestData request, RequestContext context) {
        Set<TopicPartition> requested = new HashSet<>();
        if (request.topics() != null) {
            request.topics()
                    .forEach(topic -> topic.partitions()
                            .forEach(index -> requested.add(new TopicPartition(topic.topic(), index))));
        }
        List<DirectoryReport> reports = directories.stream()
                .map(directory -> new DirectoryReport(directory, new TreeMap<>()))
                .toList();
        visitShards(0, reports, request.topics() == null ? _ -> true : requested::contains, context);
    }

    /** One shard after the other, so that the reports need no lock. */
    private void visitShards(
            int shardIndex, List<DirectoryReport> reports, Predicate<TopicPartition> filter, RequestContext context) {
        if (shardIndex == shards.getShards().size()) {
            context.runOnWorker(() -> {
                reports.forEach(report -> addFutureLogs(report, filter));
                context.sendResponse(new DescribeLogDirsResponseData()
                        .setResults(
                                reports.stream().map(LogDirsApi::createResult).toList()));
            });
            return;
        }
        Shard shard = shards.getShards().get(shardIndex);
        context.runOnShard(shardIndex, () -> {
            if (context.cancelIfClosed()) {
                return;
            }
            long logCount = directories.stream()
                    .mapToLong(directory ->
                            directory.getLogStore(shardIndex).getLogs().size())
                    .sum();
            if (!context.tryReserveResult(logCount * RequestContext.ITEM_HEAP_BYTES)) {
                context.closeConnection("the heap for requests is too full to describe " + logCount + " logs");
                return;
            }
            reports.forEach(report -> addLogs(shard, report, filter));
            visitShards(shardIndex + 1, reports, filter, context);
        });
    }

    private static void addLogs(Shard shard, DirectoryReport report, Predicate<TopicPartition> filter) {
        for (PartitionLog log : report.directory().getLogStore(shard.getIndex()).getLogs()) {
            TopicInfo topic = shard.getImage().topics().get(log.getPartitionId().topicId());
            int index = log.getPartitionId().index();
            if (topic != null && filter.test(new TopicPartition(topic.name(), index))) {
                Partition replica = shard.findPartition(log.getPartitionId());
                report.topics()
                        .computeIfAbsent(topic.name(), name -> new DescribeLogDirsTopic().setName(name))
                        .partitions()
                        .add(new DescribeLogDirsPartition()
                                .setPartitionIndex(index)
                                .setPartitionSize(log.getSizeBytes())
                                .setOffsetLag(replica == null ? 0 : replica.countMissingOffsets()));
            }
        }
    }

    /** Lists each replica that is due in the directory, and has no log there yet. */
    private void addFutureLogs(DirectoryReport report, Predicate<TopicPartition> filter) {
        ClusterImage image = shards.getImage();
        image.placements()
                .streamDirectoryTargets()
                .filter(target -> target.brokerId() == brokerId
                        && target.directoryId().equals(report.directory().getId()))
                .forEach(target -> {
                    String topicName = Objects.requireNonNull(
                                    image.topics().get(target.partitionId().topicId()))
                            .name();
                    int index = target.partitionId().index();
                    if (filter.test(new TopicPartition(topicName, index))) {
                        List<DescribeLogDirsPartition> partitions = report.topics()
                                .computeIfAbsent(topicName, name -> new DescribeLogDirsTopic().setName(name))
                                .partitions();
                        if (partitions.stream().noneMatch(partition -> partition.partitionIndex() == index)) {
                            partitions.add(new DescribeLogDirsPartition()
                                    .setPartitionIndex(index)
                                    .setIsFutureKey(true));
                        }
                    }
                });
    }

    private static DescribeLogDirsResult createResult(DirectoryReport report) {
        DescribeLogDirsResult result = new DescribeLogDirsResult()
                .setLogDir(report.directory().getPath().toAbsolutePath().toString());
        if (report.directory().getHealth() == DirectoryHealth.FAILED) {
            return result.setErrorCode(Errors.KAFKA_STORAGE_ERROR.code());
        }
        for (DescribeLogDirsTopic topic : report.topics().values()) {
            topic.partitions().sort(Comparator.comparingInt(DescribeLogDirsPartition::partitionIndex));
            result.topics().add(topic);
        }
        VolumeSpace space = report.directory().getVolumeSpace();
        return result.setTotalBytes(space.totalBytes()).setUsableBytes(space.usableBytes());
    }
}
