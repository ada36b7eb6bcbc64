#!/usr/bin/env python3
"""Records what librdkafka clients send and receive, as one JSON array per line. check_history.py checks the result."""

import argparse
import concurrent.futures
import functools
import hashlib
import itertools
import json
import math
import multiprocessing
import os
import random
import sys
import threading
import time
from pathlib import Path

import client_deadlock
import record_admin
import record_cleanup
import record_transactions
from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from fault_schedule import BROKER_IDS
from record_admin import SHORT_TIMEOUTS
from record_cleanup import COMPACTED_PARTITION_COUNT, COMPACTED_TOPIC, EXPIRING_TOPIC, TIERING, TIMESTAMP_OFFSETS_S

TOPIC = "librdkafka-history"
PARTITIONS = range(48)
ASSIGNMENT = [[(partition + rank) % len(BROKER_IDS) + 1 for rank in range(3)] for partition in PARTITIONS]
RACK_NAMES = [f"rack-{broker_id}" for broker_id in BROKER_IDS]
ZIPF_WEIGHTS = list(itertools.accumulate(1 / (partition + 1) for partition in PARTITIONS))
FAST_RETRIES = {**SHORT_TIMEOUTS, "request.timeout.ms": 3000, "retry.backoff.ms": 10, "reconnect.backoff.ms": 20}
# Keeps several small batches per partition in flight at the instant when a broker becomes the leader.
CONTINUOUS_RETRIES = {
    **FAST_RETRIES,
    "retry.backoff.ms": 2,
    "retry.backoff.max.ms": 5,
    "reconnect.backoff.max.ms": 50,
    "topic.metadata.refresh.fast.interval.ms": 5,
    "linger.ms": 0,
    "batch.num.messages": 3,
}
DRAIN_TIMEOUT_S = 150
# By group ID.
GROUP_PROTOCOLS = {
    "group": {"session.timeout.ms": 10000, "heartbeat.interval.ms": 1000},
    "incremental": {"group.protocol": "consumer"},
}
CONSUMER_DEBUG = {"debug": "broker,cgrp,consumer,fetch,metadata,topic"}
# With 3 records per batch, the client cannot catch up on the slow link between outages, whatever the broker. Without a
# limit its backlog reaches the delivery timeout. See journal/bugs/librdkafka-backlog.md.
CONTINUOUS_MAX_BACKLOG_COUNT = 2000


def build_value(record_id):
    digest = hashlib.sha256(record_id.encode()).hexdigest()
    return f"{record_id} {digest[: 8 + int(digest[0], 16) * 3]}".encode()


def parse_record_id(value):
    """Returns None if the value is not what build_value returns for its ID."""
    record_id = (value or b"").split(b" ")[0].decode(errors="replace")
    return record_id if value == build_value(record_id) else None


class Recorder:
    """The clients of one process, and their history file."""

    def __init__(self, options, name, history):
        self.options = options
        self.name = name
        self.config = {"bootstrap.servers": options.bootstrap_server, "client.id": name}
        self.history = history
        self.lock = threading.Lock()
        self.is_replaced = False
        self.next_offsets = dict.fromkeys(PARTITIONS, 0)

    def record_event(self, kind, *fields):
        with self.lock:
            if self.is_replaced:
                return
            self.history.write(json.dumps([kind, round(time.time(), 4), *fields]) + "\n")
            if kind == "read":
                self.next_offsets[fields[1]] = fields[2] + 1

    def create_successor(self):
        """Returns a recorder that continues this one's history, to which this one no longer writes."""
        self.record_event("client-deadlock")
        with self.lock:
            self.is_replaced = True
        successor = Recorder(self.options, self.name, self.history)
        successor.next_offsets = self.next_offsets
        return successor

    def is_running(self):
        return time.time() < self.options.end_at

    def create_consumer(self, group_id, overrides):
        return Consumer(
            {
                **self.config,
                "group.id": group_id,
                "enable.auto.commit": False,
                "check.crcs": True,
                "auto.offset.reset": "error",
                **overrides,
            }
        )

    def run_producer(self, producer_name, lifetime_s, rate, overrides, max_backlog_count):
        def record_error(error):
            if error.fatal():
                self.record_event("fatal", producer_name, str(error))

        def record_delivery(error, message):
            record_id = parse_record_id(message.value())
            if error:
                self.record_event("send-error", record_id, error.name())
            else:
                self.record_event("ack", record_id, message.partition(), message.offset())

        producer = Producer(
            {
                **self.config,
                "client.id": producer_name,
                "enable.idempotence": True,
                "debug": "eos",
                "error_cb": record_error,
                **overrides,
            }
        )
        rng = random.Random(producer_name)
        start_time = time.time()
        try:
            for sequence in range(int(min(lifetime_s, self.options.end_at - start_time) * rate)):
                time.sleep(max(0, start_time + sequence / rate - time.time()))
                if len(producer) >= max_backlog_count:
                    self.record_event("skip")
                    producer.poll(0)
                    continue
                record_id = f"{producer_name}:{sequence}"
                partition = rng.choices(PARTITIONS, cum_weights=ZIPF_WEIGHTS)[0]
                self.record_event("send", record_id, partition)
                producer.produce(TOPIC, build_value(record_id), partition=partition, on_delivery=record_delivery)
                producer.poll(0)
            producer.flush(max(0, self.options.end_at - time.time()) + DRAIN_TIMEOUT_S)
        except (KafkaException, BufferError, SystemError) as error:
            self.record_event("fatal", producer_name, repr(error))

    def run_producers(self, lifetime_s, interval_s, rate, overrides, max_backlog_count=math.inf):
        """Starts a producer every interval_s, also during outages, with at most 30 open."""
        threads = []
        rate /= self.options.rate_divisor
        if lifetime_s < 5:
            # Most of the load of a short-lived producer is its connections.
            rate, interval_s = rate * self.options.rate_divisor, interval_s * self.options.rate_divisor
        for index in itertools.count():
            if not self.is_running():
                break
            threads = [thread for thread in threads if thread.is_alive()]
            if len(threads) < 30:
                arguments = (f"{self.name}-{index}", lifetime_s, rate, overrides, max_backlog_count)
                threads.append(threading.Thread(target=self.run_producer, args=arguments))
                threads[-1].start()
            time.sleep(max(0, min(interval_s, self.options.end_at - time.time())))
        for thread in threads:
            thread.join()

    def consume_batch(self, consumer):
        """Returns the next offset of each partition that delivered records."""
        positions = {}
        for message in consumer.consume(5000, 0.2):
            self.record_message(message, positions)
        return positions

    def record_message(self, message, positions):
        if message.error():
            self.record_event("read-error", message.partition(), message.error().name(), message.error().str())
        else:
            self.record_event("read", parse_record_id(message.value()), message.partition(), message.offset())
            positions[message.partition()] = message.offset() + 1

    def run_tail_consumer(self, stop_event, overrides):
        consumer = self.create_consumer(self.name, overrides)
        consumer.assign([TopicPartition(TOPIC, *position) for position in self.next_offsets.items()])
        while not stop_event.is_set():
            self.consume_batch(consumer)
        consumer.close()

    def run_replay_consumer(self):
        """Reads from random old offsets, which an incomplete leader lacks, in a random rack."""
        rng = random.Random(self.name)
        while self.is_running():
            consumer = self.create_consumer(
                self.name,
                {
                    **SHORT_TIMEOUTS,
                    "client.rack": rng.choice(RACK_NAMES),
                    "queued.min.messages": 500,
                    "max.partition.fetch.bytes": 32768,
                },
            )
            for partition in rng.sample(PARTITIONS, 8):
                try:
                    _, end_offset = consumer.get_watermark_offsets(TopicPartition(TOPIC, partition), 3) or (0, 0)
                except KafkaException:
                    continue
                start_offset = rng.randint(0, max(0, end_offset))
                self.record_event("seek", partition, start_offset)
                consumer.assign([TopicPartition(TOPIC, partition, start_offset)])
                for message in consumer.consume(300, 2):
                    self.record_message(message, {})
            consumer.close()

    def run_quorum_producer(self):
        """Writes to a topic with a replica on every broker, so no substitute can lift it above min.insync.replicas."""
        config = {"min.insync.replicas": str(len(BROKER_IDS) - 1)}
        record_cleanup.create_topic(self, "quorum", 6, config, len(BROKER_IDS))
        self.options.end_at = self.options.quorum_end_at or self.options.end_at
        record_cleanup.write_records(
            self, "quorum", 100, lambda sequence: {"partition": sequence % 6, "value": "value"}
        )
        if self.options.quorum_end_at:
            record_admin.delete_topic(self, "quorum")

    def commit_offsets(self, consumer, group_id, topic, positions):
        start_time = time.time()
        try:
            results = consumer.commit(
                offsets=[TopicPartition(topic, *item) for item in positions.items()], asynchronous=False
            )
            acknowledged = {result.partition for result in results if not result.error}
        except KafkaException:
            acknowledged = set()
        for partition, offset in positions.items():
            self.record_event("commit", group_id, partition, offset, partition in acknowledged, start_time)

    def run_group_member(self, stop_event, lifetime_s, group_id="group"):
        def record_assignment(kind, _, partitions):
            positions.clear()
            self.record_event(kind, [item.partition for item in partitions])

        positions = {}
        while not stop_event.is_set():
            consumer = self.create_consumer(
                group_id,
                {
                    **SHORT_TIMEOUTS,
                    "auto.offset.reset": "earliest",
                    **GROUP_PROTOCOLS[group_id],
                    "max.poll.interval.ms": 60000,
                    "debug": "broker,cgrp,consumer,topic",
                },
            )
            consumer.subscribe(
                [TOPIC],
                **{f"on_{kind}": functools.partial(record_assignment, kind) for kind in ("assign", "revoke", "lost")},
            )
            close_time = time.time() + lifetime_s
            while not stop_event.is_set() and (time.time() < close_time or not self.is_running()):
                commit_time = time.time() + 0.5
                # Unlike consume(), poll() keeps records and rebalance callbacks in order.
                while time.time() < commit_time:
                    if (message := consumer.poll(0.1)) is not None:
                        self.record_message(message, positions)
                if positions:
                    self.commit_offsets(consumer, group_id, TOPIC, dict(positions))
                    positions.clear()
            consumer.close()

    def fetch_offsets(self, consumer, topic, partitions):
        try:
            results = consumer.committed([TopicPartition(topic, partition) for partition in partitions], timeout=5)
        except KafkaException:
            return []
        return [[result.partition, max(-1, result.offset)] for result in results if not result.error]

    def run_committer(self):
        """Commits increasing offsets with one client, and fetches them with another."""
        writer, reader = (self.create_consumer(self.name, SHORT_TIMEOUTS) for _ in range(2))
        for offset in itertools.takewhile(lambda _: self.is_running(), itertools.count(1)):
            self.commit_offsets(writer, self.name, TOPIC, {offset % 4: offset})
            self.record_event("offsets", self.name, self.fetch_offsets(reader, TOPIC, range(4)))
            time.sleep(0.03)

    def read_final_log(self):
        consumer = self.create_consumer(self.name, {"fetch.queue.backoff.ms": 10})
        end_offsets = [
            consumer.get_watermark_offsets(TopicPartition(TOPIC, partition), 60)[1] for partition in PARTITIONS
        ]
        self.record_event("log-end", end_offsets)
        consumer.assign([TopicPartition(TOPIC, partition, 0) for partition in PARTITIONS])
        positions = {}
        deadline = time.time() + DRAIN_TIMEOUT_S
        while time.time() < deadline and any(
            positions.get(partition, 0) < end_offsets[partition] for partition in PARTITIONS
        ):
            positions.update(self.consume_batch(consumer))
        consumer.close()


def run_restartable_consumer(recorder, method, *arguments):
    """Calls method again with a new client after the known deadlock. Any other hang leaves the history unfinished."""

    def start_method(current_recorder):
        def run_method():
            try:
                future.set_result(method(current_recorder, *arguments))
            except Exception as error:  # noqa: BLE001
                future.set_exception(error)

        future = concurrent.futures.Future()
        threading.Thread(target=run_method, daemon=True).start()
        return future

    result, previous_counts, examined_thread_ids = start_method(recorder), {}, set()
    while not concurrent.futures.wait([result], client_deadlock.MAIN_THREAD_TIMEOUT_S).done:
        counts = client_deadlock.read_main_thread_switch_counts()
        for thread_id in {thread_id for thread_id, _ in counts.items() & previous_counts.items()} - examined_thread_ids:
            examined_thread_ids.add(thread_id)
            stacks = client_deadlock.capture_stacks(os.getpid())
            (recorder.options.output / f"{recorder.name}-{thread_id}.stacks").write_text(stacks)
            if client_deadlock.is_known_deadlock(stacks, thread_id):
                recorder = recorder.create_successor()
                result = start_method(recorder)
        previous_counts = counts
    result.result()


def start_consumer(options, name, method, *arguments):
    return start_recorder(options, name, run_restartable_consumer, method, *arguments)


def start_recorder(options, name, method, *arguments):
    def run_method():
        os.dup2(
            os.open(options.output / f"{name}.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644), sys.stderr.fileno()
        )
        with open(options.output / f"{name}.jsonl", "w", buffering=1) as history:
            method(Recorder(options, name, history), *arguments)
            Recorder(options, name, history).record_event("done")

    process = multiprocessing.get_context("fork").Process(target=run_method, name=name, daemon=True)
    process.start()
    return process


def create_topic(recorder):
    admin = AdminClient(recorder.config)
    config = {"segment.bytes": "4194304", **(TIERING if recorder.options.tiering else {})}
    topic = NewTopic(TOPIC, len(PARTITIONS), replica_assignment=ASSIGNMENT, config=config)
    admin.create_topics([topic])[TOPIC].result()
    record_cleanup.create_topic(recorder, record_transactions.TOPIC, record_transactions.PARTITION_COUNT, config)


def join_processes(processes, deadline):
    for process in processes:
        process.join(max(0, deadline - time.time()))


def save_stacks(output_directory):
    """Saves the native stacks of the clients that have not finished."""
    for process in multiprocessing.active_children():
        (output_directory / f"{process.name}.stacks").write_text(client_deadlock.capture_stacks(process.pid))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bootstrap-server", required=True)
    parser.add_argument("--end-at", type=float, required=True, help="Unix time of the last send")
    parser.add_argument("--output", type=Path, required=True, help="new directory for the histories and client logs")
    parser.add_argument("--compaction", action="store_true", help="also write and scan two compacted topics")
    parser.add_argument("--tiering", action="store_true", help="tier the main topic and that of the transactions")
    parser.add_argument("--rate-divisor", type=int, default=1, help="lowers the send rates and the admin client counts")
    parser.add_argument("--quorum-end-at", type=float, help="Unix time to delete the topic that prevents drains")
    options = parser.parse_args()
    admin_indexes = range(math.ceil(4 / options.rate_divisor))
    options.output.mkdir(parents=True)
    start_recorder(options, "setup", create_topic).join()
    stop_event = multiprocessing.Event()
    whole_run_s = options.end_at - time.time()
    producers = [
        start_recorder(options, f"producer-{name}", Recorder.run_producers, *arguments)
        for name, *arguments in [
            ("default", whole_run_s, whole_run_s, 200, {}),
            ("fast", whole_run_s, whole_run_s, 300, {**FAST_RETRIES, "linger.ms": 0}),
            ("lz4", whole_run_s, whole_run_s, 100, {**FAST_RETRIES, "compression.type": "lz4", "linger.ms": 20}),
            ("continuous", whole_run_s, whole_run_s, 200, CONTINUOUS_RETRIES, CONTINUOUS_MAX_BACKLOG_COUNT),
            ("continuous-20s", 20, 5, 60, CONTINUOUS_RETRIES),
            ("15s", 15, 5, 80, {"reconnect.backoff.max.ms": 1000}),
            ("2s", 2, 1, 80, {**FAST_RETRIES, "linger.ms": 0}),
            ("burst", 0.1, 0.5, 500, {**SHORT_TIMEOUTS, "linger.ms": 0, "batch.num.messages": 2}),
        ]
    ]
    producers += [
        start_recorder(options, "quorum", Recorder.run_quorum_producer),
        start_recorder(options, "retention-writer", record_cleanup.write_retained_records),
        *(
            start_recorder(options, f"transactions-writer-{index}", record_transactions.run_transactions)
            for index in range(2)
        ),
    ]
    scanners = []
    if options.compaction:
        for name, topic in [("compaction", COMPACTED_TOPIC), ("expiry", EXPIRING_TOPIC)]:
            producers.append(start_recorder(options, f"{name}-writer", record_cleanup.write_compacted_records, topic))
            scanners += [
                start_consumer(
                    options,
                    f"{name}-scanner-{index}",
                    record_cleanup.scan_compacted_topic,
                    topic,
                    stop_event,
                    RACK_NAMES[index::3],
                )
                for index in range(3)
            ]
        scanners.append(
            start_recorder(
                options, "expiry-poller", record_cleanup.poll_log_starts, EXPIRING_TOPIC, COMPACTED_PARTITION_COUNT
            )
        )
    other_clients = [
        start_consumer(options, "tail-default", Recorder.run_tail_consumer, stop_event, CONSUMER_DEBUG),
        start_consumer(options, "tail-fast", Recorder.run_tail_consumer, stop_event, SHORT_TIMEOUTS | CONSUMER_DEBUG),
        *(
            start_consumer(
                options,
                f"tail-{rack_name}",
                Recorder.run_tail_consumer,
                stop_event,
                {
                    **SHORT_TIMEOUTS,
                    "client.rack": rack_name,
                    "topic.metadata.refresh.interval.ms": 10000,
                    **CONSUMER_DEBUG,
                },
            )
            for rack_name in RACK_NAMES[:2]
        ),
        *(start_consumer(options, f"replay-{index}", Recorder.run_replay_consumer) for index in range(2)),
        start_recorder(
            options, "retention-poller", record_cleanup.poll_log_starts, "retention", len(TIMESTAMP_OFFSETS_S)
        ),
        start_consumer(options, "member-stable", Recorder.run_group_member, stop_event, whole_run_s),
        start_consumer(options, "member-restarting", Recorder.run_group_member, stop_event, 25),
        start_consumer(
            options, "incremental-stable", Recorder.run_group_member, stop_event, whole_run_s, "incremental"
        ),
        start_consumer(options, "incremental-restarting", Recorder.run_group_member, stop_event, 25, "incremental"),
        start_recorder(options, "transactions-tail", record_transactions.read_committed_records, stop_event),
        start_recorder(options, "settings", record_admin.run_setting_changes),
        *(start_recorder(options, f"committer-{index}", Recorder.run_committer) for index in admin_indexes),
        *(start_recorder(options, f"churn-{index}", record_admin.run_topic_churn) for index in admin_indexes),
        *(start_recorder(options, f"deleter-{index}", record_admin.run_record_deletion) for index in admin_indexes),
        *(
            start_recorder(options, f"metadata-{index}", record_admin.poll_broker_list, address)
            for index, address in enumerate(options.bootstrap_server.split(","))
        ),
    ]
    join_processes(producers, options.end_at + DRAIN_TIMEOUT_S + 10)
    drain_end_time = time.time() + 20
    start_recorder(options, "final", Recorder.read_final_log).join()
    start_recorder(options, "transactions-final", record_transactions.read_committed_records).join(DRAIN_TIMEOUT_S + 30)
    time.sleep(max(0, drain_end_time - time.time()))
    stop_event.set()
    join_processes(other_clients, time.time() + 30)
    join_processes(scanners, time.time() + DRAIN_TIMEOUT_S)
    save_stacks(options.output)


if __name__ == "__main__":
    main()
