package io.runflat.kafka.mirror;

import static io.runflat.kafka.mirror.LogReader.getValue;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListGroupsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.jspecify.annotations.Nullable;

/** Reads the state of a flow's source or target. */
final class MirroredCluster {
    /** Kafka Connect's JSON key of a source offset, whose fields have no fixed order. */
    private static final Pattern POSITION_KEY =
            Pattern.compile("\\[\"MirrorSourceConnector\",(?=.*\"topic\":\"([^\"]+)\")(?=.*\"partition\":(\\d+)).*");

    private static final Pattern POSITION_VALUE = Pattern.compile("\\{\"offset\":(\\d+)}");

    private final Admin admin;
    private final LogReader reader;

    MirroredCluster(Admin admin, LogReader reader) {
        this.admin = admin;
        this.reader = reader;
    }

    LogReader getReader() {
        return reader;
    }

    /** Omits the brokers' internal topics. */
    Set<String> listTopics() throws ExecutionException, InterruptedException {
        return admin.listTopics().names().get();
    }

    Map<String, Topic> describeTopics(Collection<String> names) throws ExecutionException, InterruptedException {
        Map<ConfigResource, Config> configs = admin.describeConfigs(
                        names.stream().map(MirroredCluster::createResource).toList())
                .all()
                .get();
        Map<String, Topic> topics = new HashMap<>();
        admin.describeTopics(names).allTopicNames().get().forEach((name, description) -> {
            Config config = getValue(configs, createResource(name));
            String policy = config.get("cleanup.policy").value();
            long retentionMs = Long.parseLong(config.get("retention.ms").value());
            topics.put(
                    name,
                    new Topic(
                            description.partitions().size(),
                            policy.contains("compact"),
                            policy.contains("delete") && retentionMs >= 0 ? retentionMs : Long.MAX_VALUE,
                            config.get("message.timestamp.type").value().equals("LogAppendTime")));
        });
        return topics;
    }

    Map<TopicPartition, LogEnd> readLogEnds(Collection<TopicPartition> partitions)
            throws ExecutionException, InterruptedException {
        Map<TopicPartition, Long> stableOffsets = reader.readStableOffsets(partitions);
        Map<TopicPartition, RecordSummary> lastRecords = reader.findLastRecords(stableOffsets);
        // Read last, so that records that arrive during the search are noticed too.
        var highWatermarks = admin.listOffsets(
                        partitions.stream().collect(toMap(partition -> partition, _ -> OffsetSpec.latest())))
                .all()
                .get();
        return partitions.stream()
                .collect(toMap(
                        partition -> partition,
                        partition -> new LogEnd(
                                lastRecords.get(partition),
                                getValue(stableOffsets, partition),
                                getValue(highWatermarks, partition).offset())));
    }

    /** Returns the source offset of the last record that MirrorMaker has committed to each copy. */
    Map<TopicPartition, Long> readPositions(String positionTopic) throws ExecutionException, InterruptedException {
        int partitionCount =
                getValue(describeTopics(List.of(positionTopic)), positionTopic).partitionCount();
        Map<TopicPartition, Long> startOffsets = IntStream.range(0, partitionCount)
                .mapToObj(index -> new TopicPartition(positionTopic, index))
                .collect(toMap(partition -> partition, _ -> 0L));
        Map<TopicPartition, Long> positions = new HashMap<>();
        reader.scanRecords(startOffsets, reader.readStableOffsets(startOffsets.keySet()), (_, record) -> {
            Matcher key = POSITION_KEY.matcher(decodeText(record.key()));
            if (key.matches()) {
                Matcher value = POSITION_VALUE.matcher(decodeText(record.value()));
                positions.compute(
                        new TopicPartition(key.group(1), Integer.parseInt(key.group(2))),
                        (_, _) -> value.matches() ? Long.valueOf(value.group(1)) : null);
            }
            return true;
        });
        return positions;
    }

    List<String> listGroups() throws ExecutionException, InterruptedException {
        return admin.listGroups(ListGroupsOptions.forConsumerGroups()).all().get().stream()
                .map(GroupListing::groupId)
                .sorted()
                .toList();
    }

    Map<TopicPartition, Long> readGroupOffsets(String groupId) throws ExecutionException, InterruptedException {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        admin.listConsumerGroupOffsets(
                        Map.of(groupId, new ListConsumerGroupOffsetsSpec()),
                        new ListConsumerGroupOffsetsOptions().requireStable(true))
                .partitionsToOffsetAndMetadata(groupId)
                .get()
                .forEach((partition, offset) -> {
                    if (offset != null) {
                        offsets.put(partition, offset.offset());
                    }
                });
        return offsets;
    }

    private static String decodeText(byte @Nullable [] bytes) {
        return bytes == null ? "" : new String(bytes, UTF_8);
    }

    private static ConfigResource createResource(String topic) {
        return new ConfigResource(ConfigResource.Type.TOPIC, topic);
    }

    /** @param retentionMs {@link Long#MAX_VALUE} if no record is deleted for its age */
    record Topic(int partitionCount, boolean isCompacted, long retentionMs, boolean replacesTimestamps) {}

    /** @param lastRecord the last committed record below {@code stableOffset} */
    record LogEnd(@Nullable RecordSummary lastRecord, long stableOffset, long highWatermark) {
        /** Returns -1 for a log without a committed record. */
        long getLastOffset() {
            return lastRecord == null ? -1 : lastRecord.offset();
        }

        boolean isSettled() {
            return stableOffset == highWatermark;
        }
    }
}
