#!/usr/bin/env python3
"""Runs the fault run's 3-record librdkafka producer against Runflat or Kafka, with the same faults and a slow link.

Builds against any commit. See journal/bugs/librdkafka-backlog.md.
"""

import argparse
import asyncio
import itertools
import multiprocessing
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tools" / "fault-run"))
from record_clients import ASSIGNMENT, CONTINUOUS_RETRIES, PARTITIONS, TOPIC, ZIPF_WEIGHTS, build_value  # noqa: E402

BROKER_IDS = [1, 2, 3, 4]
CONTROLLER_ID = 9
RECORDS_PER_SECOND = 200
RETRANSMISSION_TIMEOUT_S = 0.23
FAULTS = [("kill", BROKER_IDS), ("pause", [1]), ("stop", [1]), ("kill", [2, 3]), ("pause", [2, 3]), ("kill", [1])]
FAULT_LENGTH_S = 5


def run_proxies(base_port):
    """Delays what the client sends by 10 to 30 ms. 2% of it waits for a retransmission, with all that follows."""
    async def copy_stream(reader, writer, is_delayed):
        queue = asyncio.Queue()

        async def write_chunks():
            while (item := await queue.get())[1]:
                await asyncio.sleep(item[0] - time.time())
                writer.write(item[1])
            writer.close()

        task = asyncio.create_task(write_chunks())
        try:
            while chunk := await reader.read(65536):
                delay_s = random.uniform(0.01, 0.03) + (random.random() < 0.02) * RETRANSMISSION_TIMEOUT_S
                queue.put_nowait((time.time() + is_delayed * delay_s, chunk))
        except OSError:
            pass
        queue.put_nowait((0, b""))
        await task

    async def serve_client(reader, writer):
        try:
            broker = await asyncio.open_connection("127.0.0.1", writer.get_extra_info("sockname")[1] + 10)
        except OSError:
            writer.close()
            return
        await asyncio.gather(copy_stream(reader, broker[1], True), copy_stream(broker[0], writer, False))

    async def serve_ports():
        servers = [await asyncio.start_server(serve_client, "127.0.0.1", base_port + node_id) for node_id in BROKER_IDS]
        await servers[0].serve_forever()

    asyncio.run(serve_ports())


class Node:
    def __init__(self, options, node_id):
        directory = options.output / str(node_id)
        directory.mkdir(parents=True)
        port, internal = options.base_port + node_id, f"INTERNAL://127.0.0.1:{options.base_port + node_id + 20}"
        controller = f"127.0.0.1:{options.base_port + CONTROLLER_ID}"
        lines = [f"node.id={node_id}", f"controller.quorum.voters={CONTROLLER_ID}@{controller}", f"log.dirs={directory}/data"]
        if node_id == CONTROLLER_ID:
            lines += ["process.roles=controller", f"listeners=CONTROLLER://{controller}"]
        else:
            lines += ["process.roles=broker", f"listeners=CLIENT://127.0.0.1:{port + 10},{internal}",
                      f"advertised.listeners=CLIENT://127.0.0.1:{port},{internal}", "inter.broker.listener.name=INTERNAL"]
        config_file = directory / "server.properties"
        if options.kafka:
            lines += ["controller.listener.names=CONTROLLER", "min.insync.replicas=2", "broker.heartbeat.interval.ms=500",
                      "listener.security.protocol.map=CLIENT:PLAINTEXT,INTERNAL:PLAINTEXT,CONTROLLER:PLAINTEXT",
                      "broker.session.timeout.ms=3000", "leader.imbalance.check.interval.seconds=5"]
        else:
            lines += ["cluster.id=backlog"]
        config_file.write_text("\n".join(lines) + "\n")
        self.log = open(directory / "server.log", "a")
        if options.kafka:
            java = ["java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "--class-path", f"{options.kafka}/*"]
            subprocess.run([*java, "kafka.tools.StorageTool", "format", "--cluster-id=F6aJhbD5QR2Q_HJM63Oxpw", "--config", config_file],
                           check=True, stdout=self.log, stderr=self.log)
            self.command = [*java, "kafka.Kafka", config_file]
        else:
            self.command = [options.runflat, "server", config_file]
        self.start_process()

    def start_process(self):
        self.process = subprocess.Popen(self.command, stdout=self.log, stderr=self.log)

    def apply_fault(self, kind):
        self.process.send_signal({"kill": signal.SIGKILL, "stop": signal.SIGTERM, "pause": signal.SIGSTOP}[kind])

    def end_fault(self, kind):
        if kind == "pause":
            self.process.send_signal(signal.SIGCONT)
        else:
            self.process.wait()
            self.start_process()


def apply_faults(nodes, interval_s, end_time):
    for kind, targets in itertools.cycle(FAULTS):
        time.sleep(interval_s - FAULT_LENGTH_S)
        if time.time() + FAULT_LENGTH_S > end_time:
            return
        print(f"      {kind} {targets}", flush=True)
        for node_id in targets:
            nodes[node_id].apply_fault(kind)
        time.sleep(FAULT_LENGTH_S)
        for node_id in targets:
            nodes[node_id].end_fault(kind)


def produce_records(config, duration_s):
    """Prints every 5 s the acknowledgments and the backlog of the busiest partition."""
    counts = {"sent": 0, "acknowledged": 0, "reported": 0, "failed": 0}
    delays = []

    def record_delivery(error, message):
        counts["failed"] += error is not None
        counts["acknowledged"] += message.partition() == 0
        delays.append(message.latency() or 0)

    producer = Producer({**config, "enable.idempotence": True, "debug": "eos,msg", **CONTINUOUS_RETRIES})
    rng = random.Random(1)
    start_time = time.time()
    for sequence in range(1, duration_s * RECORDS_PER_SECOND + 1):
        time.sleep(max(0, start_time + sequence / RECORDS_PER_SECOND - time.time()))
        partition = rng.choices(PARTITIONS, cum_weights=ZIPF_WEIGHTS)[0]
        counts["sent"] += partition == 0
        producer.produce(TOPIC, build_value(str(sequence)), partition=partition, on_delivery=record_delivery)
        producer.poll(0)
        if sequence % (5 * RECORDS_PER_SECOND) == 0:
            print(f"{time.time() - start_time:4.0f} s: {(counts['acknowledged'] - counts['reported']) / 5:4.0f} records/s,",
                  f"backlog {counts['sent'] - counts['acknowledged']}", flush=True)
            counts["reported"] = counts["acknowledged"]
    remaining_count = producer.flush(60)
    delays.sort()
    print(f"Delay p50 {delays[len(delays) // 2]:.2f} s, p90 {delays[len(delays) * 9 // 10]:.1f} s, maximum {delays[-1]:.1f} s;",
          f"{counts['failed']} failed, {remaining_count} undelivered")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    product = parser.add_mutually_exclusive_group(required=True)
    product.add_argument("--runflat", help="path of bin/runflat")
    product.add_argument("--kafka", help="directory with the jars of Apache Kafka")
    parser.add_argument("--output", type=Path, required=True, help="new directory for data and logs")
    parser.add_argument("--base-port", type=int, required=True, help="first of 30 free ports")
    parser.add_argument("--duration", type=int, default=190, help="seconds")
    parser.add_argument("--fault-interval", type=int, default=25, help="seconds between the starts of two faults")
    options = parser.parse_args()
    multiprocessing.Process(target=run_proxies, args=(options.base_port,), daemon=True).start()
    nodes = {node_id: Node(options, node_id) for node_id in [CONTROLLER_ID, *BROKER_IDS]}
    try:
        config = {"bootstrap.servers": ",".join(f"127.0.0.1:{options.base_port + node_id}" for node_id in BROKER_IDS)}
        admin = AdminClient(config)
        while len(admin.list_topics(timeout=120).brokers) < len(BROKER_IDS):
            time.sleep(1)
        admin.create_topics([NewTopic(TOPIC, len(PARTITIONS), replica_assignment=ASSIGNMENT)])[TOPIC].result()
        faults = threading.Thread(target=apply_faults, args=(nodes, options.fault_interval, time.time() + options.duration - 30))
        faults.start()
        produce_records(config, options.duration)
        faults.join()
    finally:
        for node in nodes.values():
            node.process.kill()


if __name__ == "__main__":
    main()
