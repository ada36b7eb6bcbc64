"""The equivalent of TransactionalCopier for librdkafka. Arguments: bootstrap servers, input topic and name."""

import sys

from confluent_kafka import Consumer, Producer, TopicPartition

ABORT_INTERVAL = 5

servers, input_topic, name = sys.argv[1:]
consumer = Consumer(
    {
        "bootstrap.servers": servers,
        "group.id": name,
        "auto.offset.reset": "earliest",
        "enable.auto.commit": False,
    }
)
producer = Producer({"bootstrap.servers": servers, "transactional.id": name})
consumer.subscribe([input_topic])
producer.init_transactions()
transaction_count = 0
while True:
    messages = [message for message in consumer.consume(20, 0.02) if message.error() is None]
    if not messages:
        continue
    next_offsets = {message.partition(): message.offset() + 1 for message in messages}
    offsets = [TopicPartition(input_topic, partition, offset) for partition, offset in next_offsets.items()]
    transaction_count += 1
    for is_commit in [False, True] if transaction_count % ABORT_INTERVAL == 0 else [True]:
        producer.begin_transaction()
        for message in messages:
            producer.produce(name, message.value(), partition=message.partition())
        producer.send_offsets_to_transaction(offsets, consumer.consumer_group_metadata())
        if is_commit:
            producer.commit_transaction()
        else:
            producer.flush()
            producer.abort_transaction()
