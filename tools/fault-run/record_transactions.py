"""Transactional librdkafka producers that commit, abort, abandon and get fenced, and their read_committed consumers."""

import itertools
import random
import time

from confluent_kafka import KafkaException, Producer, TopicPartition
from record_admin import SHORT_TIMEOUTS

TOPIC = "transactions"
PARTITION_COUNT = 6
RECORDS_PER_TRANSACTION = 4
CALL_TIMEOUT_S = 30
READ_TIMEOUT_S = 150
ACTION_WEIGHTS = {"commit": 70, "abort": 24, "fence": 5, "abandon": 1}


def create_producer(recorder, transactional_id, timeout_ms=60000):
    """Returns once the ID's earlier transactions have ended."""
    while True:
        config = {
            "transactional.id": transactional_id,
            "transaction.timeout.ms": timeout_ms,
            "request.timeout.ms": 3000,
        }
        producer = Producer({**recorder.config, **SHORT_TIMEOUTS, **config})
        try:
            producer.init_transactions(CALL_TIMEOUT_S)
            return producer
        except KafkaException as error:
            recorder.record_event("init-error", error.args[0].name())


def write_transaction(recorder, producer, number, rng):
    producer.begin_transaction()
    recorder.record_event("begin", number, RECORDS_PER_TRANSACTION)
    for index in range(RECORDS_PER_TRANSACTION):
        producer.produce(TOPIC, f"{recorder.name}:{number}:{index}", partition=rng.randrange(PARTITION_COUNT))
    producer.flush(CALL_TIMEOUT_S)


def run_transactions(recorder):
    """Each transaction also commits its number as the offset of a group, which is fetched after every outcome."""
    rng = random.Random(recorder.name)
    consumer = recorder.create_consumer(recorder.name, SHORT_TIMEOUTS)
    producer = create_producer(recorder, recorder.name)
    for number in itertools.takewhile(lambda _: recorder.is_running(), itertools.count(1)):
        (action,) = rng.choices(list(ACTION_WEIGHTS), list(ACTION_WEIGHTS.values()))
        outcome, successor = "aborted", None
        try:
            if action == "abandon":
                # The ID is never used again, so only its timeout ends this transaction.
                write_transaction(recorder, create_producer(recorder, f"{recorder.name}-{number}", 5000), number, rng)
            else:
                write_transaction(recorder, producer, number, rng)
                offsets = [TopicPartition(TOPIC, 0, number)]
                producer.send_offsets_to_transaction(offsets, consumer.consumer_group_metadata(), CALL_TIMEOUT_S)
            if action == "abort":
                producer.abort_transaction(CALL_TIMEOUT_S)
            elif action == "fence":
                successor = create_producer(recorder, recorder.name)
                producer.commit_transaction(CALL_TIMEOUT_S)
                outcome, producer = "committed-after-fencing", successor
            elif action == "commit":
                outcome = "unknown"
                producer.commit_transaction(CALL_TIMEOUT_S)
                outcome = "committed"
        except (KafkaException, SystemError) as error:
            recorder.record_event("transaction-error", number, repr(error))
            producer = create_producer(recorder, recorder.name) if successor is None else successor
        recorder.record_event("outcome", number, action, outcome)
        for _, offset in recorder.fetch_offsets(consumer, TOPIC, [0]):
            recorder.record_event("stable-offset", offset)
        time.sleep(0.05)


def read_committed_records(recorder, stop_event=None):
    """Reads until stop_event, if given, and then up to the high watermarks, which an open transaction would prevent."""

    def consume_batch():
        for message in consumer.consume(5000, 0.2):
            if not message.error():
                recorder.record_event("read", message.value().decode(), message.partition(), message.offset())
            elif message.error().name() == "_PARTITION_EOF":
                stable_offsets[message.partition()] = message.offset()
            else:
                recorder.record_event("read-error", message.partition(), message.error().name(), message.error().str())

    stable_offsets = dict.fromkeys(range(PARTITION_COUNT), 0)
    consumer = recorder.create_consumer(recorder.name, {**SHORT_TIMEOUTS, "enable.partition.eof": True})
    consumer.assign([TopicPartition(TOPIC, partition, 0) for partition in stable_offsets])
    while stop_event and not stop_event.is_set():
        consume_batch()
    observer = recorder.create_consumer(recorder.name, {"isolation.level": "read_uncommitted"})
    end_offsets = [observer.get_watermark_offsets(TopicPartition(TOPIC, index), 60)[1] for index in stable_offsets]
    deadline = time.time() + READ_TIMEOUT_S
    while time.time() < deadline and any(offset < end_offsets[index] for index, offset in stable_offsets.items()):
        consume_batch()
    recorder.record_event("stable-end", list(stable_offsets.values()), end_offsets)
    consumer.close()
