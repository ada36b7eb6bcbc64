#!/usr/bin/env python3
"""Checks the histories of record_clients.py against the promises. The exit code is 3 after a violation."""

import argparse
import bisect
import itertools
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

from check_cleanup import RETENTION_S, assign_offsets, check_compaction, check_retention, read_writes
from check_transactions import check_transactions
from fault_schedule import BROKER_IDS

SOCKET_TIMEOUT_S = 3
MAX_FOLLOWER_READ_DELAY_S = 30
# A longer delay passes only if the partition was unavailable for all of it but this time.
MAX_DELAY_BESIDES_OUTAGES_S = 10
# Every partition gets several records per second, so it was unavailable if tail-fast read none for this long.
MIN_PARTITION_OUTAGE_S = 5
# Covers the offset between the machines' clocks, and the polling of the fault control file.
CLOCK_MARGIN_S = 0.2
FAULTS_WITHOUT_WRITES = {"down", "pause", "stall", "stall-all", "io-error"}
DATA_LOSS_ERRORS = {
    "_AUTO_OFFSET_RESET",
    "_LOG_TRUNCATION",
    "OFFSET_OUT_OF_RANGE",
    "_BAD_MSG",
    "INVALID_MSG",
    "_BAD_COMPRESSION",
}


def read_events(path):
    with open(path) as history:
        while lines := history.readlines(1 << 16):
            yield from json.loads(f"[{','.join(lines)}]")


def find_outages(node_events, min_broker_count):
    """Returns the disjoint, sorted intervals in which at least min_broker_count brokers could not write."""
    changes = []
    for event in node_events:
        if event["event"] == "interval" and event["kind"] in FAULTS_WITHOUT_WRITES and event["node"] in BROKER_IDS:
            start_time, end_time = event["start_time"] + CLOCK_MARGIN_S, event["time"] - CLOCK_MARGIN_S
            if start_time < end_time:
                changes += [(start_time, 1), (end_time, -1)]
    outages, broker_count = [], 0
    for change_time, change in sorted(changes):
        broker_count += change
        if change == 1 and broker_count == min_broker_count:
            start_time = change_time
        elif change == -1 and broker_count == min_broker_count - 1:
            outages.append((start_time, change_time))
    return outages


def find_outage_end(outages, send_time):
    """Returns the end of the last outage that began before send_time, or 0."""
    index = bisect.bisect(outages, (send_time,))
    return outages[index - 1][1] if index else 0


def is_indeterminate(acknowledged, start_time, end_time):
    """A commit that failed, or that the client retried after a timeout, may take effect after later commits."""
    return not acknowledged or end_time - start_time >= SOCKET_TIMEOUT_S


class HistoryChecker:
    def __init__(self, directory, node_events):
        self.directory = directory
        self.node_events = node_events
        self.counts = Counter()
        self.violations = defaultdict(list)
        self.log = defaultdict(dict)
        self.positions = {}
        self.end_offsets = []
        self.leader_read_times = {}
        self.partition_outages = defaultdict(list)
        # Substitutes and reassignments can put a replica on any broker.
        self.outages = find_outages(node_events, len(BROKER_IDS) - 1)

    def report_violation(self, kind, *details):
        self.violations[kind].append(details)

    def list_histories(self, prefix):
        paths = sorted(self.directory.glob(f"{prefix}*.jsonl"))
        if not paths:
            self.report_violation("MISSING_HISTORY", prefix)
        return paths

    def read_history(self, path):
        kind, client_type = None, path.stem.split("-")[0]
        for kind, event_time, *fields in read_events(path):
            self.counts[f"{client_type} {kind}"] += 1
            if kind in ("read-error", "admin-error"):
                self.counts[f"{kind} {fields[1]}"] += 1
                if fields[1] in DATA_LOSS_ERRORS:
                    self.report_violation("READ_ERROR", path.stem, event_time, *fields)
            yield kind, event_time, fields
        if kind != "done":
            self.report_violation("UNFINISHED_CLIENT", path.stem)

    def check_final_log(self, path):
        last_sequences = {}
        next_offsets = Counter()
        for kind, _, fields in self.read_history(path):
            if kind == "log-end":
                self.end_offsets = fields[0]
            elif kind == "read":
                record_id, partition, offset = fields
                if offset != next_offsets[partition]:
                    self.report_violation("OFFSET_GAP", path.stem, partition, next_offsets[partition], offset)
                next_offsets[partition] = offset + 1
                self.log[partition][offset] = record_id
                if record_id is None:
                    self.report_violation("CORRUPT_RECORD", partition, offset)
                elif record_id in self.positions:
                    self.report_violation("DUPLICATE_RECORD", record_id, self.positions[record_id], offset)
                else:
                    self.positions[record_id] = (partition, offset)
                    producer, sequence = record_id.split(":")
                    if int(sequence) < last_sequences.get((producer, partition), -1):
                        self.report_violation("REORDERED_RECORD", record_id, partition, offset)
                    last_sequences[producer, partition] = int(sequence)
        self.check_reached_end(path, next_offsets)

    def check_reached_end(self, path, next_offsets):
        for partition, end_offset in enumerate(self.end_offsets):
            if next_offsets[partition] != end_offset:
                self.report_violation("INCOMPLETE_READ", path.stem, partition, next_offsets[partition], end_offset)

    def check_producer(self, path):
        """Removes each sent record from self.positions, so that only invented records remain."""
        pending_sends, kind_counts = {}, Counter()
        for kind, event_time, fields in self.read_history(path):
            kind_counts[kind] += 1
            if kind == "send":
                record_id, partition = fields
                outage_end_time = find_outage_end(self.outages, event_time)
                self.counts["sends with fewer than two brokers able to write"] += event_time < outage_end_time
                pending_sends[record_id] = (partition, self.positions.pop(record_id, None), outage_end_time)
            elif kind == "ack":
                record_id, _, offset = fields
                partition, position, outage_end_time = pending_sends.pop(record_id)
                has_offset = offset is not None and offset >= 0
                self.counts["acks without an offset"] += not has_offset
                if position is None:
                    self.report_violation("LOST_RECORD", event_time, *fields)
                elif position != (partition, offset if has_offset else position[1]):
                    self.report_violation("OFFSET_CONFLICT", path.stem, event_time, *fields, position)
                if event_time < outage_end_time:
                    self.report_violation("ACK_WITHOUT_TWO_REPLICAS", event_time, *fields)
            elif kind in ("send-error", "fatal"):
                pending_sends.pop(fields[0], None)
                self.report_violation("PRODUCER_ERROR", event_time, *fields)
        for record_id in pending_sends:
            self.report_violation("UNANSWERED_SEND", record_id)
        # A producer that limits its backlog never times out on a slow broker.
        if kind_counts["skip"] > kind_counts["send"]:
            self.report_violation("MOST_SENDS_SKIPPED", path.stem, kind_counts["skip"], kind_counts["send"])

    def check_quorum(self):
        """The topic has a replica on every broker, and min.insync.replicas is one below their count."""
        outages = find_outages(self.node_events, 2)
        writes = read_writes(self, "quorum")
        assign_offsets(self, writes)
        for write in writes:
            outage_end_time = find_outage_end(outages, write.send_time)
            self.counts["quorum sends with two replicas unable to write"] += write.send_time < outage_end_time
            if write.ack_time < outage_end_time:
                self.report_violation("ACK_BELOW_MIN_ISR", write)

    def check_producer_epochs(self):
        """No send times out in a run, so only a sequence error raises an epoch. That can duplicate records, but rarely does."""
        for path in self.directory.glob("producer*.log"):
            with open(path, errors="replace") as client_log:
                for line in client_log:
                    if "|ERRSEQ|" in line or "bumped epoch" in line:
                        self.report_violation("PRODUCER_EPOCH_BUMP", line.strip())

    def check_read(self, path, event_time, fields, next_offsets):
        record_id, partition, offset = fields
        expected_offset = next_offsets.get(partition, offset)
        if offset != expected_offset:
            kind = "OFFSET_GAP" if offset > expected_offset else "OFFSET_REWIND"
            self.report_violation(kind, path.stem, event_time, partition, expected_offset, offset)
        next_offsets[partition] = offset + 1
        if record_id is None:
            self.report_violation("CORRUPT_RECORD", path.stem, event_time, partition, offset)
        elif self.log[partition].get(offset) != record_id:
            self.report_violation("VANISHED_RECORD", path.stem, event_time, *fields)

    def check_tail_consumer(self, path):
        """A consumer with a rack must also keep up with tail-fast, which has the same timeouts and is checked first."""
        next_offsets = dict.fromkeys(range(len(self.end_offsets)), 0)
        last_read_times, last_stall_times = {}, {}
        for kind, event_time, fields in self.read_history(path):
            if kind != "read":
                continue
            self.check_read(path, event_time, fields, next_offsets)
            record_id, partition, offset = fields
            if path.stem == "tail-fast":
                self.leader_read_times[record_id] = event_time
                if event_time - last_read_times.get(partition, event_time) >= MIN_PARTITION_OUTAGE_S:
                    self.partition_outages[partition].append((last_read_times[partition], event_time))
                last_read_times[partition] = event_time
            elif "rack" in path.stem and self.is_stalled(partition, self.leader_read_times.get(record_id), event_time):
                if event_time > last_stall_times.get(partition, 0) + MAX_FOLLOWER_READ_DELAY_S:
                    delay_s = event_time - self.leader_read_times[record_id]
                    self.report_violation("STALLED_CONSUMER", path.stem, event_time, partition, offset, delay_s)
                last_stall_times[partition] = event_time
        self.check_reached_end(path, next_offsets)

    def is_stalled(self, partition, leader_read_time, read_time):
        if leader_read_time is None or read_time - leader_read_time <= MAX_FOLLOWER_READ_DELAY_S:
            return False
        outage_s = sum(
            max(0, min(end_time, read_time) - max(start_time, leader_read_time))
            for start_time, end_time in self.partition_outages[partition]
        )
        is_explained = read_time - leader_read_time - outage_s <= MAX_DELAY_BESIDES_OUTAGES_S
        self.counts["follower reads delayed by an unavailable partition"] += is_explained
        return not is_explained

    def check_replay_consumer(self, path):
        next_offsets = {}
        for kind, event_time, fields in self.read_history(path):
            if kind == "seek":
                next_offsets[fields[0]] = fields[1]
            elif kind == "read":
                self.check_read(path, event_time, fields, next_offsets)

    def check_group(self, paths):
        """The members together read every offset, and each assignment resumes at or after the last acknowledged commit."""
        read_offsets, commits, late_commits, resumptions = defaultdict(set), defaultdict(list), set(), []
        for path in paths:
            next_offsets, assign_times = {}, {}
            for kind, event_time, fields in self.read_history(path):
                if kind == "assign":
                    for partition in fields[0]:
                        next_offsets.pop(partition, None)
                        assign_times[partition] = event_time
                elif kind == "read":
                    _, partition, offset = fields
                    if partition not in next_offsets:
                        resumptions.append((assign_times[partition], partition, offset))
                    self.check_read(path, event_time, fields, next_offsets)
                    read_offsets[partition].add(offset)
                elif kind == "commit":
                    _, partition, offset, acknowledged, start_time = fields
                    if acknowledged:
                        commits[partition].append((event_time, offset))
                    if is_indeterminate(acknowledged, start_time, event_time):
                        late_commits.add((partition, offset))
        self.counts["group resumptions"] += len(resumptions)
        for assign_time, partition, offset in resumptions:
            _, committed_offset = max(
                (commit for commit in commits[partition] if commit[0] < assign_time), default=(0, 0)
            )
            if offset < committed_offset and (partition, offset) in late_commits:
                self.counts["offsets from an earlier indeterminate commit"] += 1
            elif offset < committed_offset:
                self.report_violation("LOST_COMMIT", "group", assign_time, partition, offset, committed_offset)
        for partition, end_offset in enumerate(self.end_offsets):
            if len(read_offsets[partition]) != end_offset:
                self.report_violation("INCOMPLETE_READ", "group", partition, len(read_offsets[partition]), end_offset)

    def check_ownership(self, paths):
        """With the consumer protocol, a partition gets its next owner only after the revocation by a member that was not removed."""
        intervals = defaultdict(list)
        for path in paths:
            assign_times = {}
            for kind, event_time, *fields in read_events(path):
                for partition in fields[0] if kind in ("assign", "revoke", "lost") else []:
                    if kind == "assign":
                        assign_times[partition] = event_time
                    elif partition in assign_times:
                        intervals[partition].append((assign_times.pop(partition), event_time, kind, path.stem))
        for partition, owners in intervals.items():
            for previous, following in itertools.pairwise(sorted(owners)):
                self.counts["changes of owner"] += 1
                if previous[2] == "revoke" and following[0] < previous[1]:
                    self.report_violation("TWO_OWNERS", partition, previous, following)

    def check_committer(self, path):
        acknowledged_offsets, may_be_late = {}, {}
        for kind, event_time, fields in self.read_history(path):
            if kind == "commit":
                _, partition, offset, acknowledged, start_time = fields
                may_be_late[partition, offset] = is_indeterminate(acknowledged, start_time, event_time)
                if acknowledged:
                    acknowledged_offsets[partition] = offset
            elif kind == "offsets":
                for partition, offset in fields[1]:
                    self.counts["fetched offsets"] += 1
                    expected_offset = acknowledged_offsets.get(partition, -1)
                    if offset >= 0 and (partition, offset) not in may_be_late:
                        self.report_violation("INVENTED_COMMIT", path.stem, event_time, partition, offset)
                    elif offset < expected_offset and may_be_late.get((partition, offset)):
                        self.counts["offsets from an earlier indeterminate commit"] += 1
                    elif offset < expected_offset:
                        self.report_violation("LOST_COMMIT", path.stem, event_time, partition, offset, expected_offset)

    def check_topic_churn(self, path):
        late_commits = set()
        for kind, event_time, fields in self.read_history(path):
            if kind == "churn-read" and any(not value.startswith(f"{fields[0]}:") for value in fields[1]):
                self.report_violation("DELETED_RECORD", path.stem, event_time, *fields)
            elif kind == "commit" and is_indeterminate(*fields[3:], event_time):
                late_commits.add(fields[2])
            elif kind == "churn-offset" and fields[1] in late_commits:
                self.counts["offsets from an earlier indeterminate commit"] += 1
            elif kind == "churn-offset" and fields[1] >= 0:
                self.report_violation("DELETED_COMMIT", path.stem, event_time, *fields)

    def check_log_start(self, path):
        requested_offset = acknowledged_offset = previous_offset = 0
        for kind, event_time, fields in self.read_history(path):
            if kind == "delete-request":
                requested_offset = fields[0]
            elif kind == "delete-ack":
                acknowledged_offset = fields[0]
            elif kind == "log-start" and not acknowledged_offset <= fields[0] <= requested_offset:
                self.report_violation(
                    "WRONG_LOG_START", path.stem, event_time, fields[0], acknowledged_offset, requested_offset
                )
            elif kind == "log-start":
                if fields[0] < previous_offset:
                    self.report_violation("LOG_START_REWIND", path.stem, event_time, fields[0], previous_offset)
                previous_offset = fields[0]

    def check_broker_lists(self, path):
        """After an empty list, librdkafka discards all brokers and never reconnects."""
        for kind, event_time, fields in self.read_history(path):
            if kind == "broker-count" and fields[0] == 0:
                self.report_violation("EMPTY_BROKER_LIST", path.stem, event_time)

    def check_node_events(self):
        for event in self.node_events:
            is_expected_exit = event.get("last_fault") == "io-error"
            if event["event"] == "shutdown-timeout" or (event["event"] == "exit" and not is_expected_exit):
                self.report_violation("NODE_EXITED", event)
            elif event["event"] == "comparison":
                self.counts[f"comparisons {event['kind']}"] += 1
                if event["actual"] != event["expected"]:
                    self.report_violation(event["kind"], event)
            elif event["event"] == "operation":
                self.counts[f"operation {event['kind']} with exit code {event['code']}"] += 1
        faults = {
            (
                event["index"],
                event["event"],
                "controller" if event["node"] > 100 else "broker",
                event["kind"],
                len(event.get("targets", [0])),
            )
            for event in self.node_events
            if "index" in event
        }
        self.counts.update(f"{event} {role} {kind} x{node_count}" for _, event, role, kind, node_count in faults)

    def check_all(self):
        for prefix, check in [
            ("final", self.check_final_log),
            ("producer", self.check_producer),
            ("tail", self.check_tail_consumer),
            ("replay", self.check_replay_consumer),
            ("committer", self.check_committer),
            ("settings", self.check_committer),
            ("churn", self.check_topic_churn),
            ("deleter", self.check_log_start),
            ("metadata", self.check_broker_lists),
        ]:
            for path in self.list_histories(prefix):
                check(path)
        for record_id, position in self.positions.items():
            self.report_violation("INVENTED_RECORD", record_id, position)
        self.check_group(self.list_histories("member"))
        self.check_group(self.list_histories("incremental"))
        self.check_ownership(self.list_histories("incremental"))
        check_transactions(self)
        self.check_quorum()
        check_retention(self)
        if any(self.directory.glob("compaction*")):
            check_compaction(self)
            check_compaction(self, "expiry", RETENTION_S)
            check_retention(self, "expiry")
        self.check_producer_epochs()
        self.check_node_events()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the output of record_clients.py")
    parser.add_argument("node_events", type=Path, nargs="+", help="the events.jsonl of each node")
    options = parser.parse_args()
    if not (options.directory / "final.jsonl").exists():
        parser.error(f"{options.directory} has no final.jsonl; record_clients.py has not finished")
    checker = HistoryChecker(options.directory, [event for path in options.node_events for event in read_events(path)])
    checker.check_all()
    for name, count in sorted(checker.counts.items()):
        print(f"{count:12,} {name}")
    for kind, examples in checker.violations.items():
        print(f"VIOLATION {kind}: {len(examples)}", *examples[:10], sep="\n  ")
    print("FAILED" if checker.violations else "PASSED")
    sys.exit(3 if checker.violations else 0)


if __name__ == "__main__":
    main()
