"""The interface of ExternalClient.java on python-confluent-kafka."""

import signal
import sys
import threading

from confluent_kafka import Consumer, KafkaException, Producer


def produce_records(bootstrap_servers, topic, codec):
    errors = []
    producer = Producer(
        {
            "bootstrap.servers": bootstrap_servers,
            "compression.codec": codec,
            "enable.idempotence": True,
            "delivery.report.only.error": True,
            "on_delivery": lambda error, _: errors.append(error),
        }
    )
    for line in sys.stdin.buffer:
        key, value = line.split()
        while True:
            try:
                producer.produce(topic, value, key)
                break
            except BufferError:
                producer.poll(0.01)
    producer.flush()
    if errors:
        raise KafkaException(errors[0])


def consume_records(bootstrap_servers, topic, record_count):
    stop_requested = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_requested.set())
    consumer = Consumer(
        {
            "bootstrap.servers": bootstrap_servers,
            "group.id": topic,
            "auto.offset.reset": "earliest",
            "auto.commit.interval.ms": 500,
            # The default pause of a second after a full queue penalizes the faster broker.
            "fetch.queue.backoff.ms": 10,
        }
    )
    consumer.subscribe([topic])
    remaining_count = int(record_count)
    while remaining_count > 0 and not stop_requested.is_set():
        for record in consumer.consume(min(remaining_count, 500), 0.1):
            if record.error():
                raise KafkaException(record.error())
            sys.stdout.buffer.write(
                b"%d %d %s %s\n" % (record.partition(), record.offset(), record.key(), record.value())
            )
            remaining_count -= 1
    consumer.close()


{"produce": produce_records, "consume": consume_records}[sys.argv[1]](*sys.argv[2:])
