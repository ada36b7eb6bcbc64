#!/usr/bin/env python3
"""Runs one node and applies its share of a seeded fault schedule. Start it again with the same arguments after a power loss."""

import argparse
import fcntl
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from http.client import HTTPException
from pathlib import Path

from fault_schedule import (
    ACTIVE_CONTROLLER,
    BROKER_IDS,
    DESTRUCTIVE_KINDS,
    GRACE_PERIOD_S,
    build_clock_schedule,
    build_schedule,
)

INJECTED_FAULTS = {
    "stall": "disk=stall-writes",
    "stall-all": "disk=stall-all",
    "io-error": "disk=io-error",
    "injected-full": "disk=full",
    "throttle": "disk.bytes.per.second=300000",
    "control-delay": "control.delay.ms=2500",
}
# Shifts the wall clock of the node's process alone. The dynamic loader expands $LIB.
FAKETIME_ENVIRONMENT = {
    "LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1",
    "FAKETIME_CACHE_DURATION": "1",
    "FAKETIME_DISABLE_SHM": "1",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    "NO_FAKE_STAT": "1",
}


def sleep_until(unix_time):
    time.sleep(max(0, unix_time - time.time()))


def replace_text(path, text):
    temporary_file = path.with_suffix(f".{os.getpid()}.tmp")
    temporary_file.write_text(text)
    temporary_file.replace(path)


def fetch_metrics():
    try:
        with urllib.request.urlopen("http://127.0.0.1:9404/metrics", timeout=1) as response:
            return response.read().decode()
    except (OSError, HTTPException):
        return ""


class Node:
    def __init__(self, options):
        self.options = options
        self.process = None
        self.log_start_position = 0
        self.clock_file = options.state / "clock-offset"
        self.rng = random.Random(f"{options.seed}-{options.node_id}")
        self.data_directory = options.volume / "data"
        self.filler_file = options.volume / "filler"
        self.copy_directory = options.state / "old-disk"
        self.replacement_marker = options.state / "pending-replacement"
        self.control_file = options.state / "faults.properties"
        self.config_file = options.state / "server.properties"

    def log_event(self, event, **fields):
        with open(self.options.output / "events.jsonl", "a") as log:
            print(
                json.dumps({"time": time.time(), "node": self.options.node_id, "event": event, **fields}),
                file=log,
            )

    def write_config(self):
        lines = [
            f"node.id={self.options.node_id}",
            "cluster.id=fault-run",
            f"controller.quorum.voters={self.options.voters}",
            f"log.dirs={self.data_directory}",
            f"fault.injection.control.file={self.control_file}",
            "metrics.listener=127.0.0.1:9404",
        ]
        host = self.options.host
        if self.options.node_id not in BROKER_IDS:
            lines += [
                "process.roles=controller",
                f"listeners=CONTROLLER://{host}:9093",
                "controller.listener.names=CONTROLLER",
                f"substitute.grace.period.ms={GRACE_PERIOD_S * 1000}",
            ]
        else:
            lines += [
                "process.roles=broker",
                "listeners=CLIENT://0.0.0.0:9092,INTERNAL://0.0.0.0:9094",
                f"advertised.listeners=CLIENT://{host}:9092,INTERNAL://{host}:9094",
                "inter.broker.listener.name=INTERNAL",
                "auto.create.topics.enable=false",
            ]
        replace_text(self.config_file, "\n".join(lines + self.options.property) + "\n")

    def set_injected_fault(self, setting):
        replace_text(self.control_file, setting + "\n")

    def set_clock_offset(self, offset_s):
        replace_text(self.clock_file, f"{offset_s:+}\n")

    def start_process(self):
        environment = {**os.environ, **FAKETIME_ENVIRONMENT, "FAKETIME_TIMESTAMP_FILE": str(self.clock_file)}
        with open(self.options.output / "server.log", "a") as log:
            self.log_start_position = log.tell()
            self.process = subprocess.Popen(
                [self.options.launcher, "server", self.config_file], stdout=log, stderr=log, env=environment
            )
        self.log_event("start", pid=self.process.pid)

    def stop_process(self, signal_number=signal.SIGKILL):
        self.process.send_signal(signal_number)
        try:
            self.process.wait(40)
        except subprocess.TimeoutExpired:
            self.log_event("shutdown-timeout")
            self.process.kill()
            self.process.wait()

    def restart_if_exited(self, last_fault):
        if self.process.poll() is not None:
            if (
                b"was removed from the voters"
                in (self.options.output / "server.log").read_bytes()[self.log_start_position :]
            ):
                self.log_event("removed")
                sys.exit()
            self.log_event("exit", code=self.process.returncode, last_fault=last_fault)
            self.start_process()

    def hold_fault(self, kind, length_s):
        """Logs an interval during all of which the fault was in effect."""
        start_time = time.time()
        time.sleep(length_s)
        self.log_event("interval", kind=kind, start_time=start_time)

    def finish_disk_replacement(self):
        """Idempotent, so that a power loss never leaves a partly replaced directory."""
        if not self.replacement_marker.exists():
            return
        shutil.rmtree(self.data_directory, ignore_errors=True)
        if self.replacement_marker.read_text() == "old-disk":
            shutil.copytree(self.copy_directory, self.data_directory)
        subprocess.run(["sync", "-f", self.options.volume], check=True)
        self.replacement_marker.unlink()

    def copy_disk(self):
        partial_directory = self.copy_directory.with_suffix(".partial")
        for directory in (self.copy_directory, partial_directory):
            shutil.rmtree(directory, ignore_errors=True)
        shutil.copytree(self.data_directory, partial_directory)
        partial_directory.rename(self.copy_directory)

    def corrupt_segments(self):
        segments = sorted(path for path in self.data_directory.glob("segments/*.log") if path.stat().st_size > 16384)
        for path in self.rng.sample(segments, min(12, len(segments))):
            with open(path, "r+b", buffering=0) as segment:
                segment.seek(self.rng.randrange(path.stat().st_size - 8192))
                segment.write(self.rng.choice([bytes(8192), self.rng.randbytes(1), self.rng.randbytes(512)]))
                os.fsync(segment.fileno())

    def fill_volume(self):
        with open(self.filler_file, "ab") as filler:
            position, chunk_bytes = filler.tell(), 1 << 30
            while chunk_bytes >= 4096:
                try:
                    os.posix_fallocate(filler.fileno(), position, chunk_bytes)
                    position += chunk_bytes
                except OSError:
                    chunk_bytes //= 2

    def keep_volume_full(self, length_s):
        """Also takes the blocks that the node frees."""
        end_time = time.monotonic() + length_s
        while time.monotonic() < end_time:
            self.fill_volume()
            time.sleep(0.005)

    def confirm_health(self, schedule):
        """Permits each loss of this node's disk once the cluster has been healthy after the previous loss of any disk."""
        command = [self.options.launcher, "cluster", "status", "--command-config", self.config_file, "--wait"]
        earliest_time = self.options.start_at - 10
        for index, fault in enumerate(schedule):
            if fault.kind not in DESTRUCTIVE_KINDS:
                continue
            fault_time = self.options.start_at + fault.start_s
            marker = self.get_health_marker(index)
            while self.is_target(fault.targets) and not marker.exists() and time.time() < fault_time:
                sleep_until(earliest_time)
                with open(self.options.output / "status.log", "a") as log:
                    if subprocess.run([*command, "30s"], stdout=log, stderr=log, check=False).returncode == 0:
                        marker.touch()
            earliest_time = fault_time + 10

    def get_health_marker(self, index):
        return self.options.state / f"healthy-before-{index}"

    def apply_fault(self, kind, targets, length_s, index):
        lacks_copy = kind == "old-disk" and not self.copy_directory.exists()
        if kind in DESTRUCTIVE_KINDS and (lacks_copy or not self.get_health_marker(index).exists()):
            self.log_event("skipped", kind=kind, index=index)
            return
        self.log_event("fault", kind=kind, targets=targets, index=index)
        if kind in INJECTED_FAULTS:
            self.set_injected_fault(INJECTED_FAULTS[kind])
            self.hold_fault(kind, length_s)
            self.set_injected_fault("")
            if kind == "io-error":
                self.stop_process()
                self.start_process()
        elif kind == "pause":
            self.process.send_signal(signal.SIGSTOP)
            self.hold_fault(kind, length_s)
            self.process.send_signal(signal.SIGCONT)
        elif kind == "full":
            self.fill_volume()
            self.hold_fault(kind, length_s + 3)
            self.filler_file.unlink()
        elif kind == "full-election":
            is_active = self.is_target([ACTIVE_CONTROLLER])
            self.keep_volume_full(0.1)
            if is_active:
                self.process.send_signal(signal.SIGSTOP)
            self.keep_volume_full(length_s / 2)
            self.process.send_signal(signal.SIGCONT)
            self.keep_volume_full(length_s / 2)
            self.filler_file.unlink()
        else:
            self.apply_restart_fault(kind, length_s)

    def apply_restart_fault(self, kind, length_s):
        if kind == "staggered-kill":
            time.sleep(self.rng.uniform(0, self.rng.choice([0.1, 0.4, 1.5])))
        elif kind == "stall-then-kill":
            # The replicas' durable logs end at different offsets.
            delay_s = self.rng.uniform(0, 0.6)
            time.sleep(delay_s)
            self.set_injected_fault(INJECTED_FAULTS["stall"])
            time.sleep(0.7 - delay_s)
        self.stop_process(signal.SIGTERM if kind == "stop" else signal.SIGKILL)
        self.set_injected_fault("")
        if kind in ("wipe", "old-disk"):
            self.replacement_marker.write_text(kind)
            self.finish_disk_replacement()
        elif kind == "copy-disk":
            self.copy_disk()
        elif kind == "corrupt":
            self.corrupt_segments()
        if kind != "copy-disk":
            self.hold_fault("down", length_s)
        self.start_process()

    def save_metrics(self):
        while True:
            time.sleep(2)
            pid = self.process.pid
            counters = [
                line for line in fetch_metrics().splitlines() if line.startswith("runflat_") and "_total" in line
            ]
            if counters and pid == self.process.pid:
                (self.options.output / f"counters-{pid}.txt").write_text("\n".join(counters) + "\n")

    def apply_clock_jumps(self):
        for start_s, end_s, node_id, offset_s in build_clock_schedule(self.options.seed, self.options.duration):
            sleep_until(self.options.start_at + start_s)
            if self.is_target([node_id]) and time.time() < self.options.start_at + end_s:
                self.set_clock_offset(offset_s)
                self.log_event("fault", kind="clock-jump", index=start_s, offset_s=offset_s)
                sleep_until(self.options.start_at + end_s)
                self.set_clock_offset(0)

    def is_target(self, targets):
        if targets == [ACTIVE_CONTROLLER]:
            return "\nrunflat_controller_active 1" in fetch_metrics()
        # An added controller takes over the faults of the one that it has replaced.
        predecessor_file = self.options.state / "schedule-id"
        return (int(predecessor_file.read_text()) if predecessor_file.exists() else self.options.node_id) in targets

    def run_schedule(self):
        self.log_event("boot")
        self.filler_file.unlink(missing_ok=True)
        self.set_injected_fault("")
        self.set_clock_offset(0)
        self.finish_disk_replacement()
        self.write_config()
        self.start_process()
        threading.Thread(target=self.save_metrics, daemon=True).start()
        threading.Thread(target=self.apply_clock_jumps, daemon=True).start()
        schedule = build_schedule(self.options.seed, self.options.duration)
        threading.Thread(target=self.confirm_health, args=(schedule,), daemon=True).start()
        last_fault = None
        for index, (start_s, kind, targets, length_s) in enumerate(schedule):
            start_time = self.options.start_at + start_s
            if start_time < time.time() - 2:
                continue
            sleep_until(start_time)
            self.restart_if_exited(last_fault)
            if self.is_target(targets):
                self.apply_fault(kind, targets, length_s, index)
                last_fault = kind
        self.log_event("schedule-end")
        while True:
            self.restart_if_exited(last_fault)
            time.sleep(1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--launcher", required=True, help="path of bin/runflat")
    parser.add_argument("--node-id", type=int, required=True, help="1 to 6 for a broker, from 101 for a controller")
    parser.add_argument("--host", required=True, help="advertised host name")
    parser.add_argument("--voters", required=True, help="101@HOST:9093,102@HOST:9093,103@HOST:9093")
    parser.add_argument(
        "--volume", type=Path, required=True, help="a dedicated file system, which faults fill and wipe"
    )
    parser.add_argument("--state", type=Path, required=True, help="directory on another volume, for the old disk copy")
    parser.add_argument("--output", type=Path, required=True, help="directory for logs, events and counters")
    parser.add_argument("--property", action="append", default=[], metavar="KEY=VALUE", help="a further node setting")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--start-at", type=float, required=True, help="Unix time of the first fault")
    parser.add_argument("--duration", type=float, required=True, help="seconds with faults")
    options = parser.parse_args()
    options.state.mkdir(parents=True, exist_ok=True)
    options.output.mkdir(parents=True, exist_ok=True)
    with open(options.state / "lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        Node(options).run_schedule()


if __name__ == "__main__":
    main()
