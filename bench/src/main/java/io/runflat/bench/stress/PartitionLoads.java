package io.runflat.bench.stress;

import io.runflat.local.Waits;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Loads whose cost is in the number of partitions or topics. */
final class PartitionLoads {
    private static final String WIDE_TOPIC = "stress-wide";
    private static final int PARTITION_COUNT = 20_000;

    // The positions in a Fetch response.
    private static final int ERROR_CODE_INDEX = 4;
    private static final int SESSION_ID_INDEX = 6;

    private PartitionLoads() {}

    static void addMetadataLoops(StressContext context) {
        prepareWideTopic(context);
        context.addRequestLoops(
                context.scaleCount(200),
                _ -> RawConnection.encodeRequest(new MetadataRequestData().setTopics(null), 12));
    }

    static void addDescribeLoops(StressContext context) {
        IntFunction<DataRequests> requests = prepareWideTopic(context);
        int count = context.scaleCount(33);
        context.addRequestLoops(
                count, _ -> RawConnection.encodeRequest(new DescribeLogDirsRequestData().setTopics(null), 4));
        context.addRequestLoops(count, id -> requests.apply(id).encodeListOffsets(-1));
        context.addRequestLoops(
                count, _ -> RawConnection.encodeRequest(new ElectLeadersRequestData().setTopicPartitions(null), 2));
    }

    /** Like a stock consumer, a connection sends incremental requests while the broker keeps its session. */
    static void addFetchSessions(StressContext context) {
        IntFunction<DataRequests> requests = prepareWideTopic(context);
        Map<Integer, byte[]> fullRequests = new ConcurrentHashMap<>();
        context.addConnections(context.scaleCount(900), connection -> {
            byte[] fullRequest = fullRequests.computeIfAbsent(
                    connection.getBrokerId(), id -> requests.apply(id).encodeFetch());
            while (true) {
                ByteBuffer response = connection.exchangeFrames(fullRequest);
                int sessionId = response.getInt(SESSION_ID_INDEX);
                for (int epoch = 1; sessionId != 0 && response.getShort(ERROR_CODE_INDEX) == 0; epoch++) {
                    response = connection.exchangeFrames(RawConnection.encodeRequest(
                            DataRequests.createFetch(sessionId, epoch), DataRequests.FETCH_VERSION));
                }
            }
        });
    }

    static void addWideProducers(StressContext context) {
        IntFunction<DataRequests> requests = prepareWideTopic(context);
        MemoryRecords batch = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
        context.addRequestLoops(context.scaleCount(24), id -> requests.apply(id).encodeProduce(batch));
    }

    static void addCreation(StressContext context) {
        AtomicInteger roundCount = new AtomicInteger();
        context.addAdminLoop(() -> {
            String name = "stress-created-" + roundCount.incrementAndGet();
            Waits.sleepFor(Duration.ofSeconds(1));
            tryCreateTopic(context, new NewTopic(name, context.scaleCount(PARTITION_COUNT), (short) 3));
            context.waitUntilStopped(Duration.ofSeconds(5));
            StressContext.waitForSuccess(
                    context.getAdmin().deleteTopics(List.of(name)).all(),
                    List.of(UnknownTopicOrPartitionException.class));
        });
    }

    /** The cluster may be full, a broker may be restarting, and a retry may find the topic of its first attempt. */
    private static boolean tryCreateTopic(StressContext context, NewTopic topic) {
        return StressContext.waitForSuccess(
                context.getAdmin().createTopics(List.of(topic)).all(),
                List.of(
                        PolicyViolationException.class,
                        InvalidReplicationFactorException.class,
                        TopicExistsException.class));
    }

    /** The topics shrink until not even one partition is accepted. */
    static void addCreationUpToLimit(StressContext context) {
        List<String> names = new ArrayList<>();
        context.addAdminLoop(() -> {
            for (int partitionCount = 190_000; partitionCount > 0; partitionCount /= 2) {
                NewTopic topic = new NewTopic("stress-limit-" + partitionCount, partitionCount, (short) 3);
                if (tryCreateTopic(context, topic)) {
                    names.add(topic.name());
                }
            }
            context.waitUntilStopped(Duration.ofDays(1));
        });
        context.addFinalCheck(() -> {
            context.getCluster().killAllNodes();
            context.getCluster().startAllNodes();
            StressContext.waitForResult(context.getAdmin().deleteTopics(names).all());
        });
    }

    static void addConfigAppends(StressContext context) {
        List<NewTopic> topics = IntStream.range(0, context.scaleCount(1_000))
                .mapToObj(index -> new NewTopic("stress-config-" + index, 1, (short) 1))
                .toList();
        StressContext.waitForResult(context.getAdmin().createTopics(topics).all());
        AtomicInteger nextItem = new AtomicInteger();
        for (boolean repeatsTopic : List.of(true, false)) {
            context.addConnections(1, connection -> {
                IncrementalAlterConfigsRequestData request = new IncrementalAlterConfigsRequestData();
                for (int index = 0; index < 400; index++) {
                    int firstItem = nextItem.getAndIncrement();
                    String name = topics.get(repeatsTopic ? 0 : firstItem % topics.size())
                            .name();
                    request.resources().mustAdd(createAppend(name, firstItem));
                }
                connection.exchangeFrames(RawConnection.encodeRequest(request, 1));
            });
        }
    }

    private static IncrementalAlterConfigsRequestData.AlterConfigsResource createAppend(String topic, int brokerId) {
        var resource = new IncrementalAlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName(topic);
        resource.configs()
                .add(new IncrementalAlterConfigsRequestData.AlterableConfig()
                        .setName("leader.replication.throttled.replicas")
                        .setConfigOperation(AlterConfigOp.OpType.APPEND.id())
                        .setValue(IntStream.range(0, 2_500)
                                .mapToObj(index -> index + ":" + brokerId)
                                .collect(Collectors.joining(","))));
        return resource;
    }

    private static IntFunction<DataRequests> prepareWideTopic(StressContext context) {
        context.createTopicOnce(new NewTopic(WIDE_TOPIC, context.scaleCount(PARTITION_COUNT), (short) 1));
        return DataRequests.groupByLeader(context, WIDE_TOPIC);
    }
}
