import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Recorder;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/** Gives each broker the clients of the main job. Arguments: the bootstrap server, the broker count, messages/s per broker. */
public class Load {
    static final int TOPIC_COUNT = 40;
    static final Recorder END_TO_END = new Recorder(2), ACKNOWLEDGMENT = new Recorder(2);

    public static void main(String[] arguments) throws Exception {
        String server = arguments[0];
        int brokerCount = Integer.parseInt(arguments[1]), partitionCount = brokerCount * 5 / 2;
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", server))) {
            admin.createTopics(IntStream.range(0, TOPIC_COUNT).mapToObj(index -> new NewTopic("t" + index, partitionCount, (short) 3)
                    .configs(Map.of("retention.ms", "10000", "segment.ms", "5000"))).toList()).all().get();
        }
        List<Producer<byte[], byte[]>> producers = new ArrayList<>();
        for (int index = 0; index < TOPIC_COUNT; index++) {
            String topic = "t" + index;
            producers.add(new KafkaProducer<>(Map.of("bootstrap.servers", server, "client.id", "load-producer" + index,
                    "linger.ms", 10, "batch.size", 131072, "enable.metrics.push", false), new ByteArraySerializer(), new ByteArraySerializer()));
            producers.getLast().partitionsFor(topic);
            for (int group = 0; group < 3; group++) {
                String clientId = "load-consumer" + index + "-" + group;
                Thread.ofPlatform().start(() -> consumeRecords(server, clientId, topic, partitionCount));
            }
        }
        Thread.sleep(2000);
        for (int index = 0; index < 2; index++) {
            int firstIndex = index * TOPIC_COUNT / 2;
            Thread.ofPlatform().start(() -> produceRecords(producers, firstIndex, partitionCount, Long.parseLong(arguments[2]) * brokerCount / 2));
        }
        while (true) {
            Thread.sleep(1000 - System.currentTimeMillis() % 1000);
            var endToEnd = END_TO_END.getIntervalHistogram();
            System.out.printf("%d %d %d %d %d%n", System.currentTimeMillis() / 1000, endToEnd.getTotalCount(), endToEnd.getValueAtPercentile(50),
                    endToEnd.getValueAtPercentile(99), ACKNOWLEDGMENT.getIntervalHistogram().getValueAtPercentile(50));
        }
    }

    static void produceRecords(List<Producer<byte[], byte[]>> producers, int firstIndex, int partitionCount, long rate) {
        SplittableRandom random = new SplittableRandom(firstIndex);
        String[] topics = IntStream.range(0, TOPIC_COUNT).mapToObj(index -> "t" + index).toArray(String[]::new);
        long dueNanos = System.nanoTime(), startNanos = dueNanos;
        while (true) {
            // The rate rises for 10 s, while the JVMs compile.
            dueNanos += (long) (1e9 / rate / Math.clamp((dueNanos - startNanos) / 10e9, 0.05, 1));
            while (System.nanoTime() < dueNanos) LockSupport.parkNanos(300_000);
            int index = firstIndex + random.nextInt(TOPIC_COUNT / 2);
            int partition = ((int) (Math.pow(random.nextDouble(), 1.7) * partitionCount) + index) % partitionCount;
            ByteBuffer value = ByteBuffer.allocate(1000).putLong(dueNanos).putLong(random.nextLong());
            long sendNanos = dueNanos;
            producers.get(index).send(new ProducerRecord<>(topics[index], partition, null, value.array()), (_, error) -> {
                if (error != null) error.printStackTrace();
                ACKNOWLEDGMENT.recordValue((System.nanoTime() - sendNanos) / 1000);
            });
        }
    }

    static void consumeRecords(String server, String clientId, String topic, int partitionCount) {
        var consumer = new KafkaConsumer<>(Map.of("bootstrap.servers", server, "client.id", clientId, "auto.offset.reset", "earliest",
                "enable.metrics.push", false), new ByteBufferDeserializer(), new ByteBufferDeserializer());
        consumer.assign(IntStream.range(0, partitionCount).mapToObj(index -> new TopicPartition(topic, index)).toList());
        while (true) {
            var records = consumer.poll(Duration.ofSeconds(1));
            long nowNanos = System.nanoTime();
            records.forEach(record -> END_TO_END.recordValue((nowNanos - record.value().getLong(record.value().position())) / 1000));
        }
    }
}
