"""Clients that recreate topics, delete records, change a setting and poll the broker list."""

import itertools
import socket
import struct
import time

from confluent_kafka import OFFSET_INVALID, KafkaError, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource, NewTopic, OffsetSpec

SHORT_TIMEOUTS = {"socket.timeout.ms": 3000, "reconnect.backoff.max.ms": 500}


def delete_topic(recorder, name):
    """Repeats the request until the topic does not exist."""
    while not request_topic_deletion(recorder, AdminClient(recorder.config), name):
        time.sleep(1)


def request_topic_deletion(recorder, admin, name):
    try:
        admin.delete_topics([name], request_timeout=8, operation_timeout=5)[name].result()
    except KafkaException as error:
        if error.args[0].code() != KafkaError.UNKNOWN_TOPIC_OR_PART:
            recorder.record_event("admin-error", "delete", error.args[0].name())
            return False
    return True


def recreate_topic(recorder, admin, replicas):
    """Returns True only if this call's creation was acknowledged."""
    if not request_topic_deletion(recorder, admin, recorder.name):
        return False
    try:
        topic = NewTopic(recorder.name, 1, replica_assignment=[replicas])
        admin.create_topics([topic], request_timeout=8, operation_timeout=5)[recorder.name].result()
        return True
    except KafkaException as error:
        recorder.record_event("admin-error", "create", error.args[0].name())
        return False


def run_topic_churn(recorder):
    """Recreates one topic on alternating broker pairs. New clients write, read and commit each generation."""
    for generation in itertools.takewhile(lambda _: recorder.is_running(), itertools.count(1)):
        time.sleep(0.5)
        if not recreate_topic(recorder, AdminClient(recorder.config), [[1, 2], [3, 4]][generation % 2]):
            continue
        consumer = recorder.create_consumer(recorder.name, {**SHORT_TIMEOUTS, "session.timeout.ms": 6000})
        for _, offset in recorder.fetch_offsets(consumer, recorder.name, [0]):
            recorder.record_event("churn-offset", generation, offset)
        producer = Producer({**recorder.config, "enable.idempotence": True, "message.timeout.ms": 5000})
        for index in range(5):
            producer.produce(recorder.name, f"{generation}:{index}".encode(), partition=0)
        producer.flush(7)
        del producer
        consumer.assign([TopicPartition(recorder.name, 0, 0)])
        values = [message.value().decode() for message in consumer.consume(5, 3) if not message.error()]
        if values:
            recorder.record_event("churn-read", generation, values)
            recorder.commit_offsets(consumer, recorder.name, recorder.name, {0: generation})
        consumer.close()


def run_record_deletion(recorder):
    """Deletes all but the last acknowledged record every 2 s, and polls the log start in between.

    The admin client returns OFFSET_INVALID instead of an error when it reaches no leader.
    """

    def request_deletion(offset):
        recorder.record_event("delete-request", offset)
        for future in admin.delete_records([TopicPartition(recorder.name, 0, offset)], request_timeout=5).values():
            if future.result(10).low_watermark != OFFSET_INVALID:
                recorder.record_event("delete-ack", offset, future.result().low_watermark)

    admin = AdminClient(recorder.config)
    admin.create_topics([NewTopic(recorder.name, 1, 3)])[recorder.name].result()
    producer = Producer({**recorder.config, **SHORT_TIMEOUTS, "enable.idempotence": True})
    offsets = [0]
    for index in itertools.takewhile(lambda _: recorder.is_running(), itertools.count(1)):
        time.sleep(0.05)
        producer.produce(
            recorder.name, b"value", partition=0, on_delivery=lambda _, message: offsets.append(message.offset() or 0)
        )
        producer.poll(0)
        try:
            if index % 40 == 0:
                request_deletion(max(offsets))
            for future in admin.list_offsets(
                {TopicPartition(recorder.name, 0): OffsetSpec.earliest()}, request_timeout=5
            ).values():
                if future.result(10).offset != OFFSET_INVALID:
                    recorder.record_event("log-start", future.result().offset)
        except (KafkaException, TimeoutError):
            # The old client would keep its stale leader epoch.
            admin = AdminClient(recorder.config)


def run_setting_changes(recorder):
    """Raises a topic setting and describes it with another client. The events are those of a committer of offsets."""
    name, base_value = "retention.bytes", 1 << 40
    writer, reader = (AdminClient({**recorder.config, **SHORT_TIMEOUTS}) for _ in range(2))
    writer.create_topics([NewTopic(recorder.name, 1, 3)])[recorder.name].result()
    for value in itertools.takewhile(lambda _: recorder.is_running(), itertools.count(1)):
        entry = ConfigEntry(name, str(base_value + value), incremental_operation=AlterConfigOpType.SET)
        resource = ConfigResource("topic", recorder.name, incremental_configs=[entry])
        start_time = time.time()
        error = writer.incremental_alter_configs([resource], request_timeout=5)[resource].exception()
        recorder.record_event("commit", recorder.name, 0, value, not error, start_time)
        for _ in range(2):
            future = reader.describe_configs([resource], request_timeout=5)[resource]
            if not future.exception():
                described_value = max(-1, int(future.result()[name].value) - base_value)
                recorder.record_event("offsets", recorder.name, [[0, described_value]])
            time.sleep(0.2)


def poll_broker_list(recorder, address):
    """Records each change of the broker count in one broker's Metadata v1 responses, which librdkafka does not expose."""
    host, port = address.split(":")
    # Size, API key, version, correlation ID, an empty client ID and no topics.
    request = struct.pack(">ihhihi", 14, 3, 1, 0, 0, 0)
    last_count = None
    while recorder.is_running():
        try:
            with socket.create_connection((host, port), 3) as connection, connection.makefile("rb") as stream:
                while recorder.is_running():
                    connection.sendall(request)
                    (size,) = struct.unpack(">i", stream.read(4))
                    _, broker_count = struct.unpack_from(">ii", stream.read(size))
                    if broker_count != last_count:
                        recorder.record_event("broker-count", broker_count)
                    last_count = broker_count
                    time.sleep(0.02)
        except (OSError, struct.error):
            time.sleep(0.02)
