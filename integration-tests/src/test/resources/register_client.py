"""Writes one value per line of standard input with librdkafka, and prints the error name or NONE.

A line is OPERATION NAME VALUE TIMEOUT_MS. The operations are `set` for a topic's retention.ms, `commit` and `alter` for
a group's offset through a consumer or the admin client, and `load`, which keeps VALUE alterations of a topic in flight.
"""

import sys
import threading

from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource

BOOTSTRAP_SERVERS, BROKER_ID, OFFSETS_TOPIC = sys.argv[1], int(sys.argv[2]), sys.argv[3]
LARGE_VALUE = ",".join(f"{index}:1" for index in range(1500))
admin = AdminClient({"bootstrap.servers": BOOTSTRAP_SERVERS})
consumers_by_group = {}


def set_value(topic, setting_name, value, timeout_s):
    entry = ConfigEntry(setting_name, str(value), incremental_operation=AlterConfigOpType.SET)
    resource = ConfigResource(ConfigResource.Type.TOPIC, topic, incremental_configs=[entry])
    admin.incremental_alter_configs([resource], request_timeout=timeout_s, broker=BROKER_ID)[resource].result()


def repeat_large_alteration(topic, timeout_s):
    while True:
        set_value(topic, "leader.replication.throttled.replicas", LARGE_VALUE, timeout_s)


def run_operation(operation, name, value, timeout_s):
    """Returns the results of the partitions, which can have errors of their own."""
    offsets = [TopicPartition(OFFSETS_TOPIC, 0, value)]
    if operation == "commit":
        if name not in consumers_by_group:
            consumers_by_group[name] = Consumer({"bootstrap.servers": BOOTSTRAP_SERVERS, "group.id": name})
        return consumers_by_group[name].commit(offsets=offsets, asynchronous=False)
    if operation == "alter":
        request = [ConsumerGroupTopicPartitions(name, offsets)]
        return admin.alter_consumer_group_offsets(request, request_timeout=timeout_s)[name].result().topic_partitions
    if operation == "set":
        set_value(name, "retention.ms", value, timeout_s)
    else:
        for _ in range(value):
            threading.Thread(target=repeat_large_alteration, args=(name, timeout_s), daemon=True).start()
    return []


for line in sys.stdin:
    fields = line.split()
    try:
        results = run_operation(fields[0], fields[1], int(fields[2]), int(fields[3]) / 1000)
        print(next((result.error.name() for result in results if result.error), "NONE"), flush=True)
    except KafkaException as error:
        print(error.args[0].name(), flush=True)
