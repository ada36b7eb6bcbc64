"""Clients of the topics from which brokers remove records by themselves: by time retention and by compaction."""

import concurrent.futures
import itertools
import random
import time

from check_cleanup import RETENTION_S
from confluent_kafka import OFFSET_BEGINNING, OFFSET_INVALID, KafkaError, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic, OffsetSpec
from record_admin import SHORT_TIMEOUTS

PRODUCER_CONFIG = {**SHORT_TIMEOUTS, "request.timeout.ms": 3000, "enable.idempotence": True}
# By partition. Timestamps that are far in the past or in the future must not shorten the retention time either.
TIMESTAMP_OFFSETS_S = [0, 0, 0, 0, 0, 0, 0, 0, -3600, -3600, 1800, 1800]
COMPACTED_TOPIC = "compacted"
# Has cleanup.policy=compact,delete.
EXPIRING_TOPIC = "expiring"
COMPACTED_PARTITION_COUNT = 12
DELETE_RETENTION_S = 20
SCAN_TIMEOUT_S = 60
TIERING = {"remote.storage.enable": "true", "local.retention.ms": "30000", "segment.ms": "20000"}


def create_topic(recorder, name, partition_count, config, replica_count=3):
    admin = AdminClient(recorder.config)
    admin.create_topics([NewTopic(name, partition_count, replica_count, config=config)])[name].result()


def write_records(recorder, topic, rate, build_record, overrides=None):
    """Sends build_record(sequence), a dict of produce() arguments, with one idempotent producer."""

    def record_delivery(sequence, error, message):
        if error:
            recorder.record_event("send-error", sequence, error.name())
        else:
            recorder.record_event("ack", sequence, message.offset())

    producer = Producer({**recorder.config, **PRODUCER_CONFIG, **(overrides or {})})
    start_time, rate = time.time(), rate / recorder.options.rate_divisor
    for sequence in itertools.takewhile(lambda _: recorder.is_running(), itertools.count()):
        while (delay_s := start_time + sequence / rate - time.time()) > 0:
            producer.poll(max(delay_s, 0.001))
        record = build_record(sequence)
        recorder.record_event("send", sequence, record["partition"], record.get("key"), record["value"] is None)
        producer.produce(topic, **record, on_delivery=lambda *result, s=sequence: record_delivery(s, *result))
    producer.flush(150)


def write_retained_records(recorder):
    def build_record(sequence):
        partition = sequence % len(TIMESTAMP_OFFSETS_S)
        # A timestamp 1 s ahead is not before the send event, which is recorded after this call.
        timestamp_ms = int((time.time() + 1 + TIMESTAMP_OFFSETS_S[partition]) * 1000)
        return {"partition": partition, "value": f"{sequence:0200}", "timestamp": timestamp_ms}

    config = {"retention.ms": str(RETENTION_S * 1000), "segment.ms": "3000"}
    create_topic(recorder, "retention", len(TIMESTAMP_OFFSETS_S), config)
    write_records(recorder, "retention", 120, build_record)


def poll_log_starts(recorder, topic, partition_count):
    """Uses a new admin client for every few requests, because librdkafka's keeps a stale leader epoch after an error."""
    specs = {TopicPartition(topic, index): OffsetSpec.earliest() for index in range(partition_count)}
    for index in itertools.takewhile(lambda _: recorder.is_running(), itertools.count()):
        if index % 4 == 0:
            admin = AdminClient({**recorder.config, "socket.timeout.ms": 3000})
        time.sleep(0.3)
        futures = admin.list_offsets(specs, request_timeout=3)
        concurrent.futures.wait(futures.values(), 5)
        for partition, future in futures.items():
            if future.done() and not future.exception() and future.result().offset != OFFSET_INVALID:
                recorder.record_event("log-start", partition.partition, future.result().offset, RETENTION_S)
            else:
                recorder.record_event("log-start-error", partition.partition)


def build_compacted_value(sequence):
    return f"{sequence} {'x' * (sequence % 200)}".encode()


def write_compacted_records(recorder, topic):
    """Each key is written for a while and then never again, so its last value or tombstone has to last."""

    def build_record(sequence):
        key = max(0, sequence // 10 - int(rng.expovariate(1 / rng.choice([5, 100, 1000]))))
        value = None if rng.random() < 0.3 else build_compacted_value(sequence)
        partition = key % COMPACTED_PARTITION_COUNT
        return {"partition": partition, "key": str(key), "value": value, "headers": {"sequence": str(sequence)}}

    rng = random.Random(recorder.name)
    config = {
        "cleanup.policy": "compact",
        "delete.retention.ms": str(DELETE_RETENTION_S * 1000),
        "max.compaction.lag.ms": "3000",
        "segment.ms": "3000",
    }
    if topic == EXPIRING_TOPIC:
        config |= {"cleanup.policy": "compact,delete", "retention.ms": str(RETENTION_S * 1000)}
    create_topic(recorder, topic, COMPACTED_PARTITION_COUNT, config)
    write_records(recorder, topic, 150, build_record, {"compression.type": "lz4", "linger.ms": 100})


def scan_partition(recorder, topic, partition, overrides):
    """Records one read from the log start to the end, as [offset, sequence, key, is_tombstone] for each record."""
    consumer = recorder.create_consumer(
        recorder.name, {"enable.partition.eof": True, "debug": "topic,fetch", **overrides}
    )
    start_time, records, is_complete = time.time(), [], False
    try:
        # A follower may report an end that is behind the leader's.
        _, end_offset = consumer.get_watermark_offsets(TopicPartition(topic, partition), 10) or (0, -1)
    except KafkaException:
        end_offset = -1
    consumer.assign([TopicPartition(topic, partition, OFFSET_BEGINNING)])
    while end_offset >= 0 and not is_complete and time.time() < start_time + SCAN_TIMEOUT_S:
        for message in consumer.consume(5000, 0.1):
            if not message.error():
                sequence = int(dict(message.headers())["sequence"])
                is_intact = message.value() in (None, build_compacted_value(sequence))
                key = message.key().decode() if is_intact else None
                records.append([message.offset(), sequence, key, message.value() is None])
                is_complete = is_complete or message.offset() + 1 >= end_offset
            elif message.error().code() == KafkaError._PARTITION_EOF:
                is_complete = is_complete or message.offset() >= end_offset
            elif message.error().code() == KafkaError._AUTO_OFFSET_RESET and topic == EXPIRING_TOPIC:
                # The log start has passed the scan's position, which the checker verifies. The scan starts again.
                recorder.record_event("log-start", partition, message.offset() + 1, RETENTION_S)
                records = []
                consumer.assign([TopicPartition(topic, partition, OFFSET_BEGINNING)])
            else:
                recorder.record_event("read-error", partition, message.error().name(), message.error().str())
    recorder.record_event("scan", partition, start_time, is_complete, DELETE_RETENTION_S, records)
    consumer.close()


def scan_compacted_topic(recorder, topic, stop_event, rack_names):
    """Scans random partitions until stop_event, and then every partition from every rack."""
    rng = random.Random(recorder.name)
    timeouts = {"socket.timeout.ms": 3000, "fetch.wait.max.ms": 100}
    while not stop_event.wait(0.5):
        overrides = {**timeouts, "client.rack": rng.choice(rack_names)}
        scan_partition(recorder, topic, rng.randrange(COMPACTED_PARTITION_COUNT), overrides)
    recorder.record_event("final-scans")
    for partition, rack_name in itertools.product(range(COMPACTED_PARTITION_COUNT), rack_names):
        scan_partition(recorder, topic, partition, {**timeouts, "client.rack": rack_name})
