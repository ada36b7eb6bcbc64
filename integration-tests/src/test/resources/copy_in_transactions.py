"""The equivalent of TransactionalCopier for librdkafka. Arguments: bootstrap servers, input topic and name."""

import sys

from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition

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


def open_transaction(messages, offsets):
    """Aborts and repeats after _DESTROY_BROKER, as docs/known-issues.md requires. Any other error ends the program."""
    while True:
        producer.begin_transaction()
        for message in messages:
            producer.produce(name, message.value(), partition=message.partition())
        try:
            producer.send_offsets_to_transaction(offsets, consumer.consumer_group_metadata())
            return
        except KafkaException as exception:
            error = exception.args[0]
            if error.code() != KafkaError._DESTROY_BROKER or not error.txn_requires_abort():
                raise
            producer.abort_transaction()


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
        open_transaction(messages, offsets)
        if is_commit:
            producer.commit_transaction()
        else:
            producer.flush()
            producer.abort_transaction()
