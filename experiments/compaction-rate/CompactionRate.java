import io.runflat.bench.compare.KafkaLauncher;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Fills one partition of one broker, enables compaction, and prints the broker's CPU time until it is idle again. Then it checks
 * that exactly one record of each key remains. After {@code mvn package}, with the bench module's class path:
 *
 * <pre>java -Drunflat.launcher=bin/runflat -cp CLASS_PATH CompactionRate.java runflat|kafka DIRECTORY RECORDS KEYS VALUE_BYTES CODEC</pre>
 */
public class CompactionRate {
    private static final TopicPartition PARTITION = new TopicPartition("table", 0);

    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[1]);
        int recordCount = Integer.parseInt(arguments[2]);
        int keyCount = Integer.parseInt(arguments[3]);
        ClusterOptions options = new ClusterOptions(directory.resolve("cluster")).setBrokerCount(1).setControllerCount(1);
        options.setStartTimeout(Duration.ofMinutes(3));
        if (arguments[0].equals("kafka")) {
            options.setLauncher(new KafkaLauncher(directory, 8L << 30, Map.of("log.cleaner.backoff.ms", "500")));
        } else {
            options.addJvmOption(node -> node.isBroker(), "-Xmx3g");
        }
        try (LocalCluster cluster = LocalCluster.startCluster(options);
                Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()))) {
            Map<String, String> settings = Map.of("segment.bytes", "134217728", "min.cleanable.dirty.ratio", "0");
            admin.createTopics(List.of(new NewTopic("table", 1, (short) 1).configs(settings))).all().get();
            Map<String, Object> producerSettings = Map.of(
                    "bootstrap.servers", cluster.getBootstrapServers(), "batch.size", 65_536, "compression.type", arguments[5]);
            try (var producer = new KafkaProducer<>(producerSettings, new ByteArraySerializer(), new ByteArraySerializer())) {
                SplittableRandom random = new SplittableRandom(1);
                for (int index = 0; index < recordCount; index++) {
                    byte[] value = new byte[Integer.parseInt(arguments[4])];
                    for (int position = 0; position < value.length / 2; position++) {
                        value[position] = (byte) random.nextInt();
                    }
                    int key = index < keyCount ? index : random.nextInt(keyCount);
                    producer.send(new ProducerRecord<>("table", encodeKey(key), value));
                }
                producer.flush();
                // One more record ends the active segment.
                setTopicSetting(admin, "segment.ms", "1000");
                Thread.sleep(4_000);
                producer.send(new ProducerRecord<>("table", encodeKey(keyCount), new byte[1])).get();
            }
            Thread.sleep(4_000);
            measureCompaction(cluster, admin, arguments[0]);
            checkKeys(cluster, recordCount + 1L, keyCount + 1);
        }
    }

    private static void measureCompaction(LocalCluster cluster, Admin admin, String system) throws Exception {
        int brokerId = cluster.getBrokerIds().getFirst();
        long startCpuMs = cluster.getCpuTime(brokerId).toMillis();
        long startMs = System.currentTimeMillis();
        setTopicSetting(admin, "cleanup.policy", "compact");
        long busyCpuMs = startCpuMs;
        long busyMs = startMs;
        for (long previousCpuMs = startCpuMs; System.currentTimeMillis() - busyMs < 6_000; ) {
            Thread.sleep(500);
            long cpuMs = cluster.getCpuTime(brokerId).toMillis();
            if (cpuMs - previousCpuMs > 125) {
                busyCpuMs = cpuMs;
                busyMs = System.currentTimeMillis();
            }
            previousCpuMs = cpuMs;
        }
        System.out.printf("%s: %.1f CPU s, %.1f s%n", system, (busyCpuMs - startCpuMs) / 1e3, (busyMs - startMs) / 1e3);
    }

    private static void checkKeys(LocalCluster cluster, long endOffset, int keyCount) {
        Map<String, Object> settings = Map.of("bootstrap.servers", cluster.getBootstrapServers(), "max.poll.records", 100_000);
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(List.of(PARTITION));
            consumer.seek(PARTITION, 0);
            BitSet keys = new BitSet();
            long recordCount = 0;
            while (consumer.position(PARTITION) < endOffset) {
                for (var record : consumer.poll(Duration.ofSeconds(1))) {
                    keys.set(ByteBuffer.wrap(record.key()).getInt());
                    recordCount++;
                }
            }
            System.out.printf("%d records of %d keys remain; expected %d%n", recordCount, keys.cardinality(), keyCount);
        }
    }

    private static byte[] encodeKey(int key) {
        return ByteBuffer.allocate(16).putInt(key).array();
    }

    private static void setTopicSetting(Admin admin, String name, String value) throws Exception {
        AlterConfigOp change = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
        admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, "table"), List.of(change))).all().get();
    }
}
