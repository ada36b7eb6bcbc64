#!/usr/bin/env python3
"""Measures each stock producer while one of its ten partitions cannot commit. See journal/decisions/connection-isolation.md.

Needs a cluster of five brokers from `runflat cluster start`. Broker 1 leads all partitions. Only partition 0 has
replicas on brokers 2 and 3, whose disks stall together.
"""

import argparse
import subprocess
import sys
import time
from pathlib import Path

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic
from kafka import KafkaProducer

PARTITION_COUNT = 10
RECORDS_PER_SECOND = 500
WARM_UP_S = 12
STALL_S = 2
INTERVAL_S = 8
STALL_COUNT = 4
DURATION_S = WARM_UP_S + STALL_COUNT * INTERVAL_S


def run_python_producer(client, bootstrap_server, topic):
    """Like the other producers, prints for each record its partition, due time, completion time and success."""
    def print_result(partition, due_time, succeeded):
        print(partition, int(due_time * 1000), int(time.time() * 1000), int(succeeded))

    if client == "kafka-python":
        producer = KafkaProducer(bootstrap_servers=bootstrap_server, enable_idempotence=True)
    else:
        producer = Producer({"bootstrap.servers": bootstrap_server, "enable.idempotence": client == "librdkafka"})
    start_time = time.time()
    for index in range(DURATION_S * RECORDS_PER_SECOND):
        record = (index % PARTITION_COUNT, start_time + index / RECORDS_PER_SECOND)
        time.sleep(max(0, record[1] - time.time()))
        if client == "kafka-python":
            future = producer.send(topic, bytes(100), partition=record[0])
            future.add_callback(lambda _, r=record: print_result(*r, True)).add_errback(lambda _, r=record: print_result(*r, False))
        else:
            producer.produce(topic, bytes(100), partition=record[0], on_delivery=lambda error, _, r=record: print_result(*r, not error))
            producer.poll(0)
    producer.flush(30)


def set_disk_state(cluster_directory, setting):
    for broker_id in (2, 3):
        temporary_file = cluster_directory / f"broker-{broker_id}" / "faults.tmp"
        temporary_file.write_text(setting)
        temporary_file.replace(temporary_file.with_name("faults.properties"))


def format_latency(latencies):
    latencies = sorted(latencies) or [-1]
    return f"{latencies[len(latencies) // 2]:5} / {latencies[len(latencies) * 99 // 100]:5}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bootstrap-server", required=True)
    parser.add_argument("--cluster-directory", type=Path, required=True)
    parser.add_argument("--class-path", required=True, help="must contain kafka-clients")
    options = parser.parse_args()
    directory = Path(__file__).parent
    commands = {client: [sys.executable, __file__, "produce", client] for client in ("librdkafka", "librdkafka-plain", "kafka-python")}
    commands["java"] = ["java", "--class-path", options.class_path, directory / "TimedProducer.java"]
    commands["kafkajs"] = ["node", directory / "timed-producer.js"]
    admin = AdminClient({"bootstrap.servers": options.bootstrap_server})
    assignment = [[1, 2, 3]] + [[1, 4, 5]] * (PARTITION_COUNT - 1)
    processes = {}
    for client, command in commands.items():
        topic = f"{client}-{int(time.time())}"
        admin.create_topics([NewTopic(topic, PARTITION_COUNT, replica_assignment=assignment)])[topic].result()
        with open(options.cluster_directory / f"{client}.txt", "w") as output:
            processes[client] = subprocess.Popen([*command, options.bootstrap_server, topic], stdout=output, stderr=subprocess.DEVNULL)
    time.sleep(WARM_UP_S)
    stall_times_ms = []
    for _ in range(STALL_COUNT):
        stall_times_ms.append(time.time() * 1000)
        set_disk_state(options.cluster_directory, "disk=stall-writes\n")
        time.sleep(STALL_S)
        set_disk_state(options.cluster_directory, "")
        time.sleep(INTERVAL_S - STALL_S)
    print("p50 / p99 in ms    others, stall   stalled, stall  all, no stall   failed")
    for client, process in processes.items():
        process.wait(90)
        rows = [list(map(int, line.split())) for line in open(options.cluster_directory / f"{client}.txt") if ":" not in line and line[0].isdigit()]
        during = [row for row in rows if any(0 <= row[1] - start < STALL_S * 1000 for start in stall_times_ms)]
        between = [row for row in rows if any(0 < start - row[1] < 2000 for start in stall_times_ms[1:])]
        classes = [[row for row in during if row[0]], [row for row in during if not row[0]], between]
        print(f"{client:17}", *(format_latency(row[2] - row[1] for row in part) + "  " for part in classes), sum(not row[3] for row in rows))


if __name__ == "__main__":
    run_python_producer(*sys.argv[2:]) if sys.argv[1:2] == ["produce"] else main()
