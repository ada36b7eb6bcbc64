package io.runflat.kafka.admin;

import io.runflat.common.DirectoryHealth;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.RequestContext;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Partition;
import io.runflat.replication.Shard;
import io.runflat.replication.Shards;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.PartitionLog;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsPartition;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsResult;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** DescribeLogDirs. It reads only memory, so it answers during a disk stall and does not report the volume's size. */
public final class LogDirsApi implements ApiFamily {
    private record DirectoryReport(DataDirectory directory, SortedMap<String, DescribeLogDirsTopic> topics) {}

    private final Shards shards;
    private final List<DataDirectory> directories;

    public LogDirsApi(Shards shards, List<DataDirectory> directories) {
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
            context.runOnWorker(() -> context.sendResponse(new DescribeLogDirsResponseData()
                    .setResults(reports.stream().map(LogDirsApi::createResult).toList())));
            return;
        }
        Shard shard = shards.getShards().get(shardIndex);
        context.runOnShard(shardIndex, () -> {
            long logCount = directories.stream()
                    .mapToLong(directory ->
                            directory.getLogStore(shardIndex).getLogs().size())
                    .sum();
            if (logCount > RequestContext.MAX_INLINE_ITEM_COUNT
                    && !context.tryReserveHeap(logCount * RequestContext.ITEM_HEAP_BYTES)) {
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
        return result;
    }
}
