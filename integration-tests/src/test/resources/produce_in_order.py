"""Usage: BOOTSTRAP TOPIC PARTITION_COUNT CLIENT STOP_FILE.

Sends ascending numbers without idempotence until STOP_FILE exists, and prints the counts of sent and failed records.
"""

import sys
import time
from pathlib import Path

bootstrap, topic, partition_count, client, stop_file = sys.argv[1:]
errors = []

if client == "librdkafka":
    from confluent_kafka import Producer

    producer = Producer({"bootstrap.servers": bootstrap, "linger.ms": 0, "log_level": 0})

    def send_record(partition, value):
        producer.produce(topic, value, partition=partition, on_delivery=lambda error, _: error and errors.append(error))
        producer.poll(0)
else:
    from kafka import KafkaProducer

    producer = KafkaProducer(bootstrap_servers=bootstrap.split(","), client_id=client)

    def send_record(partition, value):
        producer.send(topic, value, partition=partition).add_errback(errors.append)


sent_count = 0
while not Path(stop_file).exists():
    send_record(sent_count // 4 % int(partition_count), str(sent_count).encode())
    sent_count += 1
    time.sleep(0.003)
producer.flush(60)
print(sent_count, len(errors))
