#!/usr/bin/env python3
"""Runs the whole fault run on one machine, with the external faults and operator commands. The exit code is the checker's."""

import argparse
import concurrent.futures
import contextlib
import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from confluent_kafka.admin import AdminClient
from fault_schedule import BROKER_IDS, CONTROLLER_IDS, RACK_COUNT, build_external_schedule, get_rack_index
from run_node import replace_text, sleep_until
from virtual_machine import BRIDGE_HOST, VirtualMachine, create_private_network

TOOL_DIRECTORY = Path(__file__).resolve().parent
sys.path.append(str(TOOL_DIRECTORY.parent))
from seaweed import Store

SET_UP_S = 60
# The load continues for this long after the last fault.
RECOVERY_S = 45
THROTTLED_BYTES_PER_SECOND = 200_000
SMALL_JVM_OPTIONS = "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
NODE_ENVIRONMENT = {"RUNFLAT_OPTS": f"-XX:MaxRAM=2g -Xmx512m {SMALL_JVM_OPTIONS}"}


class Cluster:
    def __init__(self, options, cleanup):
        self.options = options
        self.cleanup = cleanup
        self.machines = {}
        # Held while the set of machines changes, or some of them have no power.
        self.lock = threading.Lock()
        self.voter_ids = list(CONTROLLER_IDS)
        self.store = Store(options.output / "store", 8333, BRIDGE_HOST)
        cleanup.callback(shutil.rmtree, self.store.directory)
        cleanup.callback(self.store.kill_process)
        for node_id in BROKER_IDS + CONTROLLER_IDS:
            self.create_machine(node_id)
        self.bootstrap_servers = ",".join(f"{self.machines[node_id].host}:9092" for node_id in BROKER_IDS)
        self.start_time = int(time.time()) + SET_UP_S
        self.end_time = self.start_time + options.duration

    def log_event(self, event, node_id=0, **fields):
        with open(self.options.output / "events.jsonl", "a") as log:
            log.write(json.dumps({"time": time.time(), "node": node_id, "event": event, **fields}) + "\n")

    def log_comparison(self, violation_kind, actual, expected):
        self.log_event("comparison", kind=violation_kind, actual=actual, expected=expected)

    def create_machine(self, node_id):
        machine = VirtualMachine(node_id, self.options.output / f"node-{node_id}", self.cleanup)
        self.cleanup.callback(shutil.rmtree, machine.directory / "old-disk", ignore_errors=True)
        machine.create_disk("4G" if node_id in BROKER_IDS else "512M")
        self.machines[node_id] = machine

    def format_voters(self):
        return ",".join(f"{node_id}@{self.machines[node_id].host}:9093" for node_id in self.voter_ids)

    def start_node(self, node_id):
        machine = self.machines[node_id]
        properties = ["balancer.interval.ms=2000"]
        if node_id in BROKER_IDS:
            properties = [f"broker.rack=rack-{get_rack_index(node_id) + 1}", *self.store.list_settings()]
        arguments = {
            "launcher": self.options.launcher,
            "node-id": node_id,
            "host": machine.host,
            "voters": self.format_voters(),
            "volume": machine.volume,
            "state": machine.directory,
            "output": machine.directory,
            "seed": self.options.seed,
            "start-at": self.start_time,
            "duration": self.options.duration,
        }
        command = [f"--{name}={value}" for name, value in arguments.items()] + [f"--property={p}" for p in properties]
        machine.start_process([TOOL_DIRECTORY / "run_node.py", *command], NODE_ENVIRONMENT)

    def run_operation(self, kind, command):
        result = subprocess.run(list(map(str, command)), capture_output=True, text=True, check=False)
        self.log_event("operation", kind=kind, code=result.returncode, output=(result.stdout + result.stderr)[-1500:])
        return result

    def run_runflat(self, *arguments):
        connection = ["--cluster-id", "fault-run", "--voters", self.format_voters()]
        return self.run_operation(arguments[1], [self.options.launcher, *arguments, *connection]).returncode

    def run_quorum_tool(self, kind, *arguments):
        java = [Path(os.environ["JAVA_HOME"], "bin/java"), "-Xmx128m", *SMALL_JVM_OPTIONS.split()]
        tool = ["-cp", f"{self.options.kafka_libs}/*", "org.apache.kafka.tools.MetadataQuorumCommand"]
        return self.run_operation(kind, [*java, *tool, "--bootstrap-server", self.bootstrap_servers, *arguments])

    def describe_quorum(self):
        """Returns the leader's ID and the sorted voter IDs, or (None, None) after an error."""
        result = self.run_quorum_tool("describe-quorum", "describe", "--status")
        if result.returncode:
            return None, None
        voters = json.loads(re.search(r"CurrentVoters:(.*)", result.stdout)[1])
        return int(re.search(r"LeaderId:\s*(-?\d+)", result.stdout)[1]), sorted(voter["id"] for voter in voters)

    def change_voters(self, target_ids, kind, *arguments):
        """Repeats the command until the quorum has target_ids, and then writes them to every node's file."""
        voter_ids = None
        while voter_ids != target_ids and time.time() < self.end_time + RECOVERY_S:
            is_acknowledged = self.run_quorum_tool(kind, *arguments).returncode == 0
            time.sleep(3)
            _, voter_ids = self.describe_quorum()
            if is_acknowledged and voter_ids:
                self.log_comparison("WRONG_VOTERS", voter_ids, target_ids)
        self.log_comparison("UNFINISHED_VOTER_CHANGE", voter_ids, target_ids)
        with self.lock:
            self.voter_ids = target_ids
            for machine in self.machines.values():
                path = machine.directory / "server.properties"
                replace_text(path, re.sub(r"voters=.*", f"voters={self.format_voters()}", path.read_text()))

    def replace_voters(self):
        """Adds a voter, and then removes the leader or, every second time, a random voter."""
        rng = random.Random(f"{self.options.seed}-voters")
        schedule_ids = {node_id: node_id for node_id in CONTROLLER_IDS}
        for added_id in itertools.count(max(CONTROLLER_IDS) + 1):
            time.sleep(30)
            if time.time() > self.end_time - 90:
                return
            with self.lock:
                self.create_machine(added_id)
                self.start_node(added_id)
            time.sleep(10)
            config_file = self.machines[added_id].directory / "server.properties"
            self.change_voters(
                [*self.voter_ids, added_id], "add-controller", "--command-config", config_file, "add-controller"
            )
            time.sleep(20)
            leader_id, _ = self.describe_quorum()
            removed_id = leader_id if added_id % 2 == 0 and leader_id in self.voter_ids else rng.choice(self.voter_ids)
            staying_ids = [node_id for node_id in self.voter_ids if node_id != removed_id]
            self.change_voters(staying_ids, "remove-controller", "remove-controller", "-i", removed_id, "-d", "A" * 22)
            with self.lock:
                self.machines.pop(removed_id).kill_processes()
            if removed_id != added_id:
                schedule_ids[added_id] = schedule_ids.pop(removed_id)
                replace_text(config_file.with_name("schedule-id"), str(schedule_ids[added_id]))

    def move_replicas(self):
        rng = random.Random(f"{self.options.seed}-moves")
        while time.time() < self.end_time - 60:
            broker_id = rng.choice(BROKER_IDS)
            self.run_runflat("broker", "drain", broker_id, "--timeout", "60s")
            while self.run_runflat("broker", "uncordon", broker_id) and time.time() < self.end_time + RECOVERY_S:
                time.sleep(3)
            self.run_runflat("cluster", "rebalance", "--timeout", "40s")
            time.sleep(20)

    def cut_power(self, node_ids, length_s):
        """The links go first, so that no peer sees a connection close."""
        machines = [self.machines[node_id] for node_id in node_ids]
        for machine in machines:
            machine.signal_processes(signal.SIGSTOP)
        start_time = time.time()
        with concurrent.futures.ThreadPoolExecutor(len(machines)) as pool:
            list(pool.map(VirtualMachine.shut_down_file_system, machines))
        for machine in machines:
            machine.set_link(False)
            machine.kill_processes()
            machine.remount_disk()
        sleep_until(start_time + length_s)
        for node_id, machine in zip(node_ids, machines):
            self.log_event("interval", node_id, kind="down", start_time=start_time)
            machine.set_link(True)
            self.start_node(node_id)
        # Each run_node.py writes its configuration before change_voters may edit it.
        time.sleep(2)

    def apply_store_fault(self, kind, length_s):
        credentials_file = self.store.directory / "credentials"
        credentials = credentials_file.read_text()
        if kind == "store-credentials":
            replace_text(credentials_file, credentials.replace("access_key=test", "access_key=wrong"))
        elif kind == "store-pause":
            self.store.process.send_signal(signal.SIGSTOP)
        else:
            self.store.kill_process()
        time.sleep(length_s)
        replace_text(credentials_file, credentials)
        self.store.process.send_signal(signal.SIGCONT)
        if kind == "store-kill":
            self.store.start_process()

    def apply_external_faults(self, is_store):
        schedule = build_external_schedule(self.options.seed, self.options.duration, is_store)
        for start_s, kind, targets, length_s in schedule:
            sleep_until(self.start_time + start_s)
            with contextlib.nullcontext() if is_store else self.lock:
                controller_ids = [node_id for node_id in list(self.machines) if node_id not in BROKER_IDS]
                node_ids = [controller_ids[CONTROLLER_IDS.index(i)] if i in CONTROLLER_IDS else i for i in targets]
                if kind == "power-loss":
                    node_ids = list(self.machines)
                self.log_event("fault", kind=kind, targets=node_ids, index=start_s)
                if is_store:
                    self.apply_store_fault(kind, length_s)
                elif kind in ("power-loss", "rack-loss"):
                    self.cut_power(node_ids, length_s)
                else:
                    for is_faulty in (True, False):
                        for machine in map(self.machines.get, node_ids):
                            if kind == "kernel-throttle":
                                machine.limit_write_rate(THROTTLED_BYTES_PER_SECOND * is_faulty)
                            else:
                                machine.set_link(not is_faulty)
                        time.sleep(length_s * is_faulty)

    def start_clients(self):
        java, librdkafka = (
            VirtualMachine(number, self.options.output / name, self.cleanup)
            for number, name in [(201, "java"), (202, "librdkafka")]
        )
        librdkafka.drop_packets(2)
        end_time = self.end_time + RECOVERY_S
        java.start_process(
            [
                TOOL_DIRECTORY / "run-java-clients",
                self.options.launcher,
                self.bootstrap_servers,
                end_time,
                java.directory,
            ],
            {"RATE_DIVISOR": "10", "TIERED": "true", "RUNFLAT_OPTS": f"-Xmx768m -XX:+UseSerialGC {SMALL_JVM_OPTIONS}"},
        )
        arguments = (
            f"--end-at {end_time} --quorum-end-at {self.start_time + self.options.duration * 0.4} --rate-divisor 4"
        )
        librdkafka.start_process(
            [
                TOOL_DIRECTORY / "record_clients.py",
                "--bootstrap-server",
                self.bootstrap_servers,
                "--compaction",
                "--tiering",
            ]
            + ["--output", self.options.output / "history", *arguments.split()],
            {},
        )
        return java, librdkafka

    def compare_final_state(self):
        self.log_comparison("UNFINISHED_REBALANCE", self.run_runflat("cluster", "rebalance", "--timeout", "180s"), 0)
        self.log_comparison("UNHEALTHY_CLUSTER", self.run_runflat("cluster", "status", "--wait", "60s"), 0)
        self.log_comparison("WRONG_VOTERS", self.describe_quorum()[1], self.voter_ids)
        admin = AdminClient({"bootstrap.servers": self.bootstrap_servers})
        misplaced_partitions = [
            [name, index, partition.replicas]
            for name, topic in admin.list_topics(timeout=30).topics.items()
            for index, partition in topic.partitions.items()
            if not name.startswith("churn")
            and sorted(map(get_rack_index, partition.replicas)) != list(range(RACK_COUNT))
        ]
        self.log_comparison("WRONG_PLACEMENT", misplaced_partitions, [])

    def run_test(self):
        for node_id in self.machines:
            self.start_node(node_id)
        if self.run_runflat("cluster", "status", "--wait", f"{SET_UP_S - 20}s"):
            raise SystemExit(f"The cluster did not start; see {self.options.output}")
        sleep_until(self.start_time - 35)
        java, librdkafka = self.start_clients()
        sleep_until(self.start_time)
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            futures = [pool.submit(self.apply_external_faults, is_store) for is_store in (False, True)]
            futures += [pool.submit(self.replace_voters), pool.submit(self.move_replicas)]
            for future in concurrent.futures.as_completed(futures):
                self.log_comparison("HARNESS_ERROR", repr(future.exception()), "None")
        for machine in (java, librdkafka):
            self.log_comparison("HARNESS_ERROR", machine.process.wait(), 0)
        for line in (java.directory / "results.txt").read_text().splitlines():
            self.log_comparison("JAVA_VIOLATION", line, f"{line.split()[0]} 0")
        self.compare_final_state()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--launcher", type=os.path.abspath, required=True, help="path of bin/runflat")
    parser.add_argument("--kafka-libs", required=True, help="the libs directory of Apache Kafka 4")
    parser.add_argument("--output", type=Path, required=True, help="new directory for the disks, logs and histories")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--duration", type=int, default=1800, help="seconds with faults (default: 1800)")
    options = parser.parse_args()
    options.output = options.output.resolve()
    options.output.mkdir(parents=True)
    with contextlib.ExitStack() as cleanup:
        create_private_network()
        Cluster(options, cleanup).run_test()
    event_files = sorted(options.output.rglob("events.jsonl"))
    sys.exit(subprocess.call([TOOL_DIRECTORY / "check_history.py", options.output / "history", *event_files]))


if __name__ == "__main__":
    main()
