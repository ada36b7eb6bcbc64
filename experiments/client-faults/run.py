#!/usr/bin/env python3
"""Runs the scenarios of journal/decisions/ambiguous-batches.md against Runflat or Kafka, and prints what each client reports and what is stored."""

import argparse
import asyncio
import runpy
import socket
import struct
import subprocess
import threading
import time
from pathlib import Path

from confluent_kafka import Consumer, ElectionType, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from kafka import KafkaProducer
from kafka.record.default_records import DefaultRecordBatchBuilder

DIRECTORY = Path(__file__).resolve().parent
BACKLOG_EXPERIMENT = runpy.run_path(str(DIRECTORY.parent / "librdkafka-backlog" / "run.py"))
CONTROLLER_ID = BACKLOG_EXPERIMENT["CONTROLLER_ID"]
BROKER_IDS = [1, 2]


class Proxy:
    """Connects each broker's advertised port with its listener."""

    def __init__(self, base_port):
        self.response_delay_s = 0
        self.corrupted_value = None
        self.muted_before_time = 0
        threading.Thread(target=asyncio.run, args=(self.serve_ports(base_port),), daemon=True).start()

    async def serve_ports(self, base_port):
        servers = [await asyncio.start_server(self.serve_client, "127.0.0.1", base_port + node_id) for node_id in BROKER_IDS]
        await servers[0].serve_forever()

    async def serve_client(self, reader, writer):
        try:
            broker_reader, broker_writer = await asyncio.open_connection("127.0.0.1", writer.get_extra_info("sockname")[1] + 10)
            await asyncio.gather(self.copy_requests(reader, broker_writer), self.copy_responses(broker_reader, writer))
        except OSError:
            writer.close()

    async def copy_requests(self, reader, writer):
        while chunk := await reader.read(65536):
            if self.corrupted_value and self.corrupted_value in chunk:
                chunk, self.corrupted_value = chunk.replace(self.corrupted_value, self.corrupted_value.upper()), None
            writer.write(chunk)
        writer.close()

    async def copy_responses(self, reader, writer):
        open_time = time.time()
        while chunk := await reader.read(65536):
            await asyncio.sleep(self.response_delay_s)
            if open_time > self.muted_before_time:
                writer.write(chunk)
        writer.close()


class Cluster:
    def __init__(self, options):
        self.options = options
        self.proxy = Proxy(options.base_port)
        self.nodes = {node_id: BACKLOG_EXPERIMENT["Node"](options, node_id) for node_id in [CONTROLLER_ID, *BROKER_IDS]}
        self.config = {"bootstrap.servers": ",".join(map(self.get_address, BROKER_IDS)), "log_level": 0}
        self.admin = AdminClient(self.config)

    def get_address(self, broker_id):
        return f"127.0.0.1:{self.options.base_port + broker_id}"

    def create_topic(self, topic, assignment, min_insync_replicas=1):
        self.admin = AdminClient(self.config)
        while len(self.admin.list_topics(timeout=120).brokers) < len(BROKER_IDS):
            time.sleep(1)
        config = {"min.insync.replicas": str(min_insync_replicas)}
        self.admin.create_topics([NewTopic(topic, len(assignment), replica_assignment=assignment, config=config)])[topic].result()
        time.sleep(3)

    def wait_for_partition(self, topic, condition):
        deadline = time.time() + 90
        while not condition(AdminClient(self.config).list_topics(timeout=60).topics[topic].partitions[0]):
            if time.time() > deadline:
                raise TimeoutError(f"Partition 0 did not reach the expected state: topic={topic}")
            time.sleep(0.5)

    def create_consumer(self, topic, partition, **config):
        consumer = Consumer({**self.config, "group.id": "unused", "enable.auto.commit": False, "enable.auto.offset.store": False, **config})
        consumer.assign([TopicPartition(topic, partition, 0)])
        return consumer

    def read_values(self, topic, partition=0):
        consumer, values = self.create_consumer(topic, partition, **{"enable.partition.eof": True}), []
        while not (message := consumer.poll(60)).error():
            values.append(message.value().decode())
        consumer.close()
        return values

    def write_values(self, topic, values):
        producer = Producer({**self.config, "enable.idempotence": True})
        for value in values:
            producer.produce(topic, str(value), partition=0)
        producer.flush(60)


class RawProducer:
    """Sends single idempotent batches to broker 1, under the software name of franz-go."""

    def __init__(self, cluster, topic):
        self.topic = topic.encode()
        self.stream = socket.create_connection(("127.0.0.1", cluster.options.base_port + 1)).makefile("rwb")
        self.send_request(18, 3, b"\0\4kgo\0021\0")
        error = -1
        while error:
            _, error, self.producer_id, _ = struct.unpack(">ihqh", self.send_request(22, 0, struct.pack(">hi", -1, 0)))

    def send_request(self, api_key, version, body):
        self.stream.write(struct.pack(">ihhih", 10 + len(body), api_key, version, 1, -1) + body)
        self.stream.flush()
        return self.stream.read(int.from_bytes(self.stream.read(4), "big"))[4:]

    def send_batch(self, sequence, value):
        """Returns the error code and the base offset."""
        builder = DefaultRecordBatchBuilder(2, 0, False, self.producer_id, 0, sequence, 1024)
        builder.append(0, int(time.time() * 1000), None, value, [])
        batch = bytes(builder.build())
        body = struct.pack(">hhiih", -1, -1, 5000, 1, len(self.topic)) + self.topic + struct.pack(">iii", 1, 0, len(batch)) + batch
        return struct.unpack_from(">hq", self.send_request(0, 3, body), 14 + len(self.topic))


def send_with_librdkafka(cluster, topic, values, interval_s, inject_fault, **config):
    """Returns each value's delivery report."""
    reports = {}
    producer = Producer({**cluster.config, "enable.idempotence": True, **config})
    producer.list_topics(topic)
    producer.poll(3)
    for value in values:
        inject_fault(value)
        producer.produce(topic, value, partition=0, on_delivery=lambda error, message: reports.update({message.value().decode(): error.name() if error else "success"}))
        time.sleep(interval_s)
    producer.flush(30)
    return reports


def run_missing_first_batch(cluster, topic):
    def corrupt_first_batch(value):
        if value == "first-value":
            cluster.proxy.corrupted_value, cluster.proxy.response_delay_s = value.encode(), 0.2

    cluster.create_topic(topic, [[1]])
    cluster.write_values(topic, ["other"])
    reports = send_with_librdkafka(cluster, topic, ["first-value", "second-value"], 0.05, corrupt_first_batch, **{"batch.num.messages": 1})
    cluster.proxy.response_delay_s = 0
    values = cluster.read_values(topic)
    producer = RawProducer(cluster, topic)
    return f"reports={reports} stored={values}; three attempts of sequence 1 alone={[producer.send_batch(1, b'raw') for _ in range(3)]}"


def run_renumbered_batch(cluster, topic):
    def drop_responses(value):
        if value == "1":
            cluster.proxy.muted_before_time = time.time()

    cluster.create_topic(topic, [[1]])
    reports = send_with_librdkafka(cluster, topic, ["0", "1", "2"], 5, drop_responses, **{"message.timeout.ms": 8000})
    return f"reports={reports} stored={cluster.read_values(topic)}"


def run_restarted_sequence(cluster, topic):
    cluster.create_topic(topic, [[1]])
    producer = RawProducer(cluster, topic)
    first_result = producer.send_batch(0, b"equal")
    time.sleep(1)
    return f"results={[first_result, producer.send_batch(0, b'equal')]} stored={cluster.read_values(topic)}"


def run_reversed_retries(cluster, topic):
    partitions = range(8)
    cluster.create_topic(topic, [[1, 2] for _ in partitions], min_insync_replicas=2)
    producers = [KafkaProducer(bootstrap_servers=cluster.get_address(1), acks="all") for _ in partitions]
    for partition in partitions:
        producers[partition].send(topic, b"0", partition=partition).get(30)
    cluster.nodes[2].apply_fault("kill")
    time.sleep(8)
    cluster.proxy.response_delay_s = 0.05
    futures = []
    for partition in partitions:
        for value in range(1, 5):
            futures.append(producers[partition].send(topic, str(value).encode(), partition=partition))
            time.sleep(0.01)
    cluster.nodes[2].end_fault("kill")
    for future in futures:
        future.get(90)
    cluster.proxy.response_delay_s = 0
    for producer in producers:
        producer.close()
    return f"all sends succeeded; stored={[''.join(cluster.read_values(topic, partition)) for partition in partitions]}"


def run_skipped_partition(cluster, topic):
    cluster.create_topic(topic, [[1, 2], [2, 1]])
    client = subprocess.Popen(["node", DIRECTORY / "send-two-partitions.js", cluster.get_address(2), topic],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True, bufsize=1)
    print("before", file=client.stdin)
    client.stdout.readline()
    cluster.nodes[1].apply_fault("kill")
    cluster.wait_for_partition(topic, lambda partition: partition.leader == 2)
    report = client.communicate("after\n", timeout=90)[0].strip()
    values = [cluster.read_values(topic, partition) for partition in (0, 1)]
    cluster.nodes[1].end_fault("kill")
    return f"report={report} stored={values}"


def run_dropped_fetch_queue(cluster, topic):
    cluster.create_topic(topic, [[1, 2]])
    cluster.write_values(topic, range(100))
    time.sleep(1)
    cluster.nodes[2].apply_fault("kill")
    cluster.wait_for_partition(topic, lambda partition: partition.isrs == [1])
    cluster.write_values(topic, range(100, 200))
    consumer = cluster.create_consumer(topic, 0, **{"topic.metadata.refresh.interval.ms": 1000})
    offsets = [consumer.poll(30).offset() for _ in range(3)]
    cluster.nodes[1].apply_fault("kill")
    cluster.nodes[2].end_fault("kill")
    cluster.wait_for_partition(topic, lambda partition: partition.leader == -1)
    time.sleep(5)
    if cluster.options.kafka:
        admin = AdminClient(cluster.config)
        admin.elect_leaders(ElectionType.UNCLEAN, [TopicPartition(topic, 0)]).result()
    else:
        subprocess.run([cluster.options.runflat, "partition", "force-election", "--topic", topic, "--yes",
                        "--cluster-id=backlog", f"--voters={CONTROLLER_ID}@127.0.0.1:{cluster.options.base_port + CONTROLLER_ID}"],
                       check=True, stdout=subprocess.DEVNULL)
    cluster.write_values(topic, range(200, 203))
    time.sleep(15)
    offsets += [message.offset() for message in consumer.consume(300, 5)]
    consumer.close()
    stored_count = len(cluster.read_values(topic))
    cluster.nodes[1].end_fault("kill")
    return f"consumed offsets={offsets} stored_count={stored_count}"


SCENARIOS = {function.__name__.removeprefix("run_").replace("_", "-"): function for function in (
    run_missing_first_batch, run_renumbered_batch, run_restarted_sequence, run_reversed_retries, run_skipped_partition, run_dropped_fetch_queue)}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    product = parser.add_mutually_exclusive_group(required=True)
    product.add_argument("--runflat", help="path of bin/runflat")
    product.add_argument("--kafka", help="directory with the jars of Apache Kafka")
    parser.add_argument("--output", type=Path, required=True, help="new directory for data and logs")
    parser.add_argument("--base-port", type=int, required=True, help="first of 30 free ports")
    parser.add_argument("--scenario", choices=SCENARIOS, action="append", help="default: all")
    options = parser.parse_args()
    cluster = Cluster(options)
    try:
        for name in options.scenario or SCENARIOS:
            print(f"{name}: {SCENARIOS[name](cluster, name)}", flush=True)
    finally:
        for node in cluster.nodes.values():
            node.process.kill()


if __name__ == "__main__":
    main()
