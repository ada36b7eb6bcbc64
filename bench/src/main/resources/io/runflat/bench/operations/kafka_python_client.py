"""The interface of ExternalClient.java on kafka-python."""

import logging
import signal
import sys
import threading

from kafka import KafkaConsumer, KafkaProducer


def produce_records(bootstrap_servers, topic, codec):
    errors = []
    producer = KafkaProducer(
        bootstrap_servers=bootstrap_servers,
        compression_type=None if codec == "none" else codec,
        enable_idempotence=True,
    )
    for line in sys.stdin.buffer:
        key, value = line.split()
        producer.send(topic, value, key).add_errback(errors.append)
    producer.flush()
    producer.close()
    if errors:
        raise errors[0]


def consume_records(bootstrap_servers, topic, record_count):
    stop_requested = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_requested.set())
    consumer = KafkaConsumer(
        topic,
        bootstrap_servers=bootstrap_servers,
        group_id=topic,
        auto_offset_reset="earliest",
        auto_commit_interval_ms=500,
    )
    remaining_count = int(record_count)
    while remaining_count > 0 and not stop_requested.is_set():
        for records in consumer.poll(timeout_ms=100).values():
            for record in records:
                sys.stdout.buffer.write(b"%d %d %s %s\n" % (record.partition, record.offset, record.key, record.value))
            remaining_count -= len(records)
    consumer.close()


logging.basicConfig(level=logging.WARNING, format="%(asctime)s %(name)s %(message)s")
{"produce": produce_records, "consume": consume_records}[sys.argv[1]](*sys.argv[2:])
