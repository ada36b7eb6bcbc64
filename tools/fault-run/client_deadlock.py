"""Recognizes one deadlock of librdkafka 2.14 that also occurs with Apache Kafka. See journal/bugs/librdkafka-deadlock.md."""

import re
import shutil
import subprocess
from pathlib import Path

# A running client's main thread wakes at least once per second.
MAIN_THREAD_TIMEOUT_S = 3
# Holds a partition's lock and waits for the client's.
MAIN_THREAD_FRAMES = re.compile(r"rwlock_wrlock.*rd_kafka_toppar_handle_OffsetForLeaderEpoch", re.DOTALL)
# Holds the client's lock and waits for that partition's.
BROKER_THREAD_FRAMES = re.compile(
    r"mtx_lock.*rd_kafka_toppar_(forget_leader|undelegate).*rd_kafka_broker_fail", re.DOTALL
)


def read_main_thread_switch_counts():
    """Returns the context switch count of each librdkafka main thread of this process, by thread ID."""
    counts = {}
    for path in Path("/proc/self/task").glob("*/status"):
        try:
            status = path.read_text()
        except OSError:
            continue
        if status.startswith("Name:\trdk:main"):
            counts[path.parent.name] = int(re.search(r"\nvoluntary_ctxt_switches:\s*(\d+)", status)[1])
    return counts


def capture_stacks(pid):
    """Returns the native stacks of all threads, or an empty string without gdb."""
    if not shutil.which("gdb"):
        return ""
    command = ["gdb", "--batch", "--pid", str(pid), "-ex", "thread apply all bt"]
    return subprocess.run(command, capture_output=True, text=True, errors="replace", check=False).stdout


def is_known_deadlock(stacks, main_thread_id):
    threads = stacks.split("\nThread ")
    return any(BROKER_THREAD_FRAMES.search(thread) for thread in threads) and any(
        f"(LWP {main_thread_id})" in thread and MAIN_THREAD_FRAMES.search(thread) for thread in threads[1:]
    )
