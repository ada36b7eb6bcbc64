"""Sends 100 records in one batch with librdkafka, then a valid record, and prints the error name or offset of each."""

import sys

from confluent_kafka import Producer

bootstrap_servers, topic, violation, invalid_count = sys.argv[1:]
producer = Producer(
    {"bootstrap.servers": bootstrap_servers, "enable.idempotence": True, "linger.ms": 2_000, "batch.num.messages": 100}
)
producer.list_topics(topic, timeout=60)


def print_result(error, message):
    print(error.name() if error else message.offset())


for index in range(100):
    is_invalid = index % 10 == 3 and index // 10 < int(invalid_count)
    key = None if is_invalid and violation == "key" else "key"
    timestamp_ms = 1 if is_invalid and violation == "timestamp" else 0  # 0 selects the current time.
    producer.produce(topic, str(index), key, partition=0, timestamp=timestamp_ms, on_delivery=print_result)
producer.flush(60)
producer.produce(topic, "valid", "key", partition=0, on_delivery=print_result)
sys.exit(producer.flush(60))
