package io.runflat.bench.stress;

import io.runflat.local.Units;
import io.runflat.local.Waits;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Loads that exhaust the direct memory of one broker: its connections, its request pools and its response pools. */
final class ConnectionLoads {
    private static final String TOPIC = "stress-requests";
    private static final int PARTITION_COUNT = 100;
    private static final byte[] API_VERSIONS = RawConnection.encodeRequest(new ApiVersionsRequestData(), 0);

    private ConnectionLoads() {}

    /** Leaves a tenth of the limit to the checked client and the other loads. Each holds an incomplete request. */
    static void addMaxConnections(StressContext context) {
        byte[] request = encodeProduce(context, 1, 1_900);
        int count = context.readTargetSetting("max.connections") / 10 * 9;
        context.addTargetConnections(context.scaleCount(count), connection -> {
            connection.exchangeFrames(API_VERSIONS);
            connection.sendBytes(request, 0, request.length - 1);
            connection.receiveResponse();
        });
    }

    static void addLargestRequests(StressContext context) {
        int recordBytes = context.readTargetSetting("socket.request.max.bytes") / PARTITION_COUNT - 200;
        addProducers(context, context.scaleCount(6), encodeProduce(context, PARTITION_COUNT, recordBytes));
    }

    /** Fills the pool and both reserves. */
    static void addProduceBursts(StressContext context) {
        addProducers(context, context.scaleCount(2_000), encodeProduce(context, 1, 270_000));
        addProducers(context, context.scaleCount(2_000), encodeProduce(context, 1, 60_000));
    }

    static void addStalledFrames(StressContext context) {
        for (Map.Entry<Integer, Integer> entry :
                Map.of(60_000, 1_500, 900_000, 100).entrySet()) {
            byte[] request = encodeProduce(context, 1, entry.getKey());
            context.addTargetConnections(context.scaleCount(entry.getValue()), connection -> {
                connection.exchangeFrames(API_VERSIONS);
                connection.sendBytes(request, 0, request.length - 1);
                connection.receiveResponse();
            });
        }
    }

    /** Each connection sends the first half of a request at once, and then 3 KB per second. */
    static void addSlowFrames(StressContext context) {
        for (Map.Entry<Integer, Integer> entry :
                Map.of(60_000, 1_500, 900_000, 100).entrySet()) {
            byte[] request = encodeProduce(context, 1, entry.getKey());
            context.addTargetConnections(context.scaleCount(entry.getValue()), connection -> {
                connection.exchangeFrames(API_VERSIONS);
                connection.sendBytes(request, 0, request.length / 2);
                for (int index = request.length / 2; index < request.length; index += 3_000) {
                    Waits.sleepFor(Duration.ofSeconds(1));
                    connection.sendBytes(request, index, Math.min(3_000, request.length - index));
                }
                connection.receiveResponse();
            });
        }
    }

    static void addThrottledProducers(StressContext context) {
        String clientId = "stress-throttled";
        var quota = new ClientQuotaAlteration(
                new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, clientId)),
                List.of(new ClientQuotaAlteration.Op("producer_byte_rate", (double) Units.MIB)));
        StressContext.waitForResult(
                context.getAdmin().alterClientQuotas(List.of(quota)).all());
        for (int recordBytes : List.of(50_000, 900_000)) {
            byte[] request = RawConnection.replaceClientId(encodeProduce(context, 1, recordBytes), clientId);
            context.addTargetConnections(context.scaleCount(300), connection -> {
                while (true) {
                    connection.exchangeFrames(request);
                }
            });
        }
    }

    static void addUnreadFetches(StressContext context) {
        String topic = "stress-unread";
        context.createTargetTopic(topic, 10, Map.of());
        DataRequests requests =
                new DataRequests(topic, IntStream.range(0, 10).boxed().toList());
        context.sendToTarget(requests.encodeProduce(createBatch(900_000)));
        byte[] request = requests.encodeFetch();
        context.addTargetConnections(context.scaleCount(2_000), connection -> {
            connection.exchangeFrames(API_VERSIONS);
            do {
                connection.sendFrames(request);
            } while (!context.waitUntilStopped(Duration.ofSeconds(5)));
        });
    }

    /** Batches of half the largest request, which followers copy and consumers fetch whole. */
    static void addLargestBatches(StressContext context) {
        String topic = "stress-large-batches";
        int recordBytes = context.readTargetSetting("socket.request.max.bytes") / 2;
        context.createTopicOnce(
                new NewTopic(topic, Map.of(0, context.getCluster().getBrokerIds()))
                        .configs(Map.of("max.message.bytes", Integer.toString(recordBytes + 1_000))));
        DataRequests requests = new DataRequests(topic, List.of(0));
        byte[] produce = requests.encodeProduce(createBatch(recordBytes));
        AtomicInteger remainingCount = new AtomicInteger(context.scaleCount(4));
        context.addTargetConnections(2, connection -> {
            if (remainingCount.getAndDecrement() > 0) {
                connection.exchangeFrames(produce);
            }
            context.waitUntilStopped(Duration.ofSeconds(5));
        });
        byte[] fetch = requests.encodeFetch();
        context.addRequestLoops(context.scaleCount(24), _ -> fetch);
    }

    /**
     * The records that wait for the disk fill {@code storage.memory.bytes}, and then the request pools. Each connection
     * writes once.
     */
    static void addDiskStall(StressContext context) {
        byte[] request = encodeProduce(context, 8, 900_000);
        int connectionCount = context.scaleCount(context.readTargetSetting("storage.memory.bytes") / 4_000_000);
        context.addTargetConnections(connectionCount, connection -> {
            connection.exchangeFrames(request);
            context.waitUntilStopped(Duration.ofDays(1));
        });
        context.addAdminLoop(() -> {
            context.getCluster().writeFaults(StressContext.TARGET_BROKER_ID, Map.of("disk", "stall-writes"));
            context.waitUntilStopped(Duration.ofSeconds(12));
            context.getCluster().clearFaults(StressContext.TARGET_BROKER_ID);
            // A rolling restart cannot continue until this broker is in sync.
            context.waitUntilStopped(Duration.ofDays(1));
        });
    }

    /** All connections send at the same time, every 10 s, which limits what reaches the disk. */
    private static void addProducers(StressContext context, int connectionCount, byte[] request) {
        context.addTargetConnections(connectionCount, connection -> {
            while (true) {
                connection.exchangeFrames(request);
                waitForNextBurst(context);
            }
        });
    }

    private static void waitForNextBurst(StressContext context) throws IOException {
        long periodMs = 10_000;
        if (context.waitUntilStopped(Duration.ofMillis(periodMs - System.currentTimeMillis() % periodMs))) {
            throw new IOException("The load has stopped");
        }
    }

    private static byte[] encodeProduce(StressContext context, int partitionCount, int recordBytes) {
        context.createTargetTopic(TOPIC, PARTITION_COUNT, Map.of("retention.bytes", "1", "segment.bytes", "1048576"));
        return new DataRequests(
                        TOPIC, IntStream.range(0, partitionCount).boxed().toList())
                .encodeProduce(createBatch(recordBytes));
    }

    private static MemoryRecords createBatch(int recordBytes) {
        return MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[recordBytes]));
    }
}
