"""A librdkafka member of the consumer group protocol, which logs its events for ConsumerProtocolIT until SIGTERM.

Arguments: bootstrap servers, group ID, topic or pattern, member name, event file.
"""

import signal
import sys
import threading

from confluent_kafka import Consumer

bootstrap_servers, group_id, subscription, member_name, event_path = sys.argv[1:]
stop_event = threading.Event()
signal.signal(signal.SIGTERM, lambda *_: stop_event.set())


def log_event(kind, partition, offset=0):
    with open(event_path, "a") as event_file:
        event_file.write(f"{kind} {member_name} {partition} {offset}\n")


def create_callback(kind):
    return lambda _, partitions: [log_event(kind, partition.partition) for partition in partitions]


consumer = Consumer(
    {
        "bootstrap.servers": bootstrap_servers,
        "group.id": group_id,
        "group.protocol": "consumer",
        "auto.offset.reset": "earliest",
    }
)
consumer.subscribe([subscription], on_assign=create_callback("assign"), on_revoke=create_callback("revoke"))
while not stop_event.is_set():
    message = consumer.poll(0.1)
    if message is not None and message.error() is None:
        log_event("read", message.partition(), message.offset())
consumer.close()
