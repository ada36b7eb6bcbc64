package io.runflat.bench.stress;

import io.runflat.local.Waits;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;

/** Loads whose cost is in the number or the shape of requests and connections. */
final class RequestLoads {
    private static final String GROUP_TOPIC = "stress-offsets";
    private static final int GROUP_PARTITION_COUNT = 1_000;
    private static final int PIPELINE_DEPTH = 1_000;
    private static final byte[] API_VERSIONS = RawConnection.encodeRequest(new ApiVersionsRequestData(), 0);

    private RequestLoads() {}

    static void addUnreadResponses(StressContext context) {
        String groupId = "stress-large-group";
        commitOffsets(context, groupId, GROUP_PARTITION_COUNT, "m".repeat(4_000));
        byte[] request = RawConnection.encodeRequest(
                new OffsetFetchRequestData().setGroupId(groupId).setTopics(null), 7);
        byte[] frames = repeatFrame(request);
        context.addConnections(context.scaleCount(600), connection -> {
            connection.exchangeFrames(API_VERSIONS);
            do {
                connection.sendFrames(frames);
            } while (!context.waitUntilStopped(Duration.ofSeconds(1)));
        });
    }

    static void addGroups(StressContext context) {
        commitOffsets(context, "stress-group-0", 1, "");
        AtomicInteger groupCount = new AtomicInteger();
        var topic = new OffsetCommitRequestData.OffsetCommitRequestTopic()
                .setName(GROUP_TOPIC)
                .setPartitions(List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition()));
        context.addConnections(context.scaleCount(100), connection -> {
            while (true) {
                String groupId = "stress-group-" + groupCount.incrementAndGet();
                connection.exchangeFrames(RawConnection.encodeRequest(
                        new OffsetCommitRequestData().setGroupId(groupId).setTopics(List.of(topic)), 8));
            }
        });
        List<String> groupIds = IntStream.range(0, 20_000)
                .mapToObj(index -> "stress-group-" + index)
                .toList();
        context.addRequestLoops(
                context.scaleCount(50), _ -> RawConnection.encodeRequest(new ListGroupsRequestData(), 4));
        context.addRequestLoops(
                context.scaleCount(50),
                _ -> RawConnection.encodeRequest(new DescribeGroupsRequestData().setGroups(groupIds), 5));
    }

    static void addPipelines(StressContext context) {
        byte[] frames = repeatFrame(API_VERSIONS);
        context.addConnections(context.scaleCount(200), connection -> {
            while (true) {
                connection.sendFrames(frames);
                for (int index = 0; index < PIPELINE_DEPTH; index++) {
                    connection.receiveResponse();
                }
            }
        });
    }

    static void addEveryApi(StressContext context) {
        commitOffsets(context, SchemaRequests.NAME_PREFIX + 0, 1, "");
        context.createTopicOnce(new NewTopic(SchemaRequests.NAME_PREFIX + 0, 30, (short) 1));
        List<byte[]> requests =
                SchemaRequests.encodeRequests(context.getCluster(), Math.min(60_000, context.scaleCount(60_000)));
        AtomicInteger nextIndex = new AtomicInteger();
        context.addConnections(context.scaleCount(24), connection -> {
            while (true) {
                connection.exchangeFrames(requests.get(nextIndex.getAndIncrement() % requests.size()));
            }
        });
        // A short run does not reach every request.
        context.addFinalCheck(() -> requests.stream()
                .skip(nextIndex.get())
                .forEach(request -> context.runConversation(
                        context.getCluster().getNode(1), connection -> connection.exchangeFrames(request))));
    }

    /** All connections go to the first broker. Each sends what a stock client sends after it has lost a connection. */
    static void addReconnects(StressContext context) {
        context.createTopicOnce(new NewTopic("stress-reconnect", 100, (short) 1));
        var topic = new MetadataRequestData.MetadataRequestTopic().setName("stress-reconnect");
        byte[] metadata = RawConnection.encodeRequest(new MetadataRequestData().setTopics(List.of(topic)), 12);
        long periodMs = 10_000;
        context.addConnections(
                context.getCluster().getBrokerIds().subList(0, 1), context.scaleCount(10_000), connection -> {
                    connection.exchangeFrames(API_VERSIONS);
                    connection.exchangeFrames(metadata);
                    Waits.sleepFor(Duration.ofMillis(periodMs - System.currentTimeMillis() % periodMs));
                });
    }

    static void addIdleConnections(StressContext context) {
        context.addConnections(3_000, connection -> {
            connection.exchangeFrames(API_VERSIONS);
            connection.receiveResponse();
        });
    }

    private static void commitOffsets(StressContext context, String groupId, int partitionCount, String metadata) {
        context.createTopicOnce(new NewTopic(GROUP_TOPIC, GROUP_PARTITION_COUNT, (short) 1));
        for (int start = 0; start < partitionCount; start += 100) {
            Map<TopicPartition, OffsetAndMetadata> offsets = IntStream.range(
                            start, Math.min(start + 100, partitionCount))
                    .boxed()
                    .collect(Collectors.toMap(
                            index -> new TopicPartition(GROUP_TOPIC, index), _ -> new OffsetAndMetadata(0, metadata)));
            StressContext.waitForResult(context.getAdmin()
                    .alterConsumerGroupOffsets(groupId, offsets)
                    .all());
        }
    }

    private static byte[] repeatFrame(byte[] frame) {
        ByteBuffer frames = ByteBuffer.allocate(PIPELINE_DEPTH * frame.length);
        while (frames.hasRemaining()) {
            frames.put(frame);
        }
        return frames.array();
    }
}
