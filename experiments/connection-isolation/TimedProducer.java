import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The Java producer of run.py. */
void main(String[] arguments) throws InterruptedException {
    var serializer = new ByteArraySerializer();
    try (var producer = new KafkaProducer<>(Map.of("bootstrap.servers", arguments[0]), serializer, serializer)) {
        long startMs = System.currentTimeMillis();
        for (int index = 0; index < 44 * 500; index++) {
            int partition = index % 10;
            long dueMs = startMs + 2L * index;
            Thread.sleep(Math.max(0, dueMs - System.currentTimeMillis()));
            producer.send(
                    new ProducerRecord<>(arguments[1], partition, null, new byte[100]),
                    (_, error) -> IO.println(
                            partition + " " + dueMs + " " + System.currentTimeMillis() + " " + (error == null ? 1 : 0)));
        }
    }
}
