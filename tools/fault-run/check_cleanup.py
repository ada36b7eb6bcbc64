"""Checks the histories of record_cleanup.py. Each function takes the HistoryChecker that collects the results."""

import bisect
import math
from collections import defaultdict
from dataclasses import dataclass

MAX_SCAN_DELAY_S = 30
RETENTION_S = 45


@dataclass
class Write:
    sequence: int
    partition: int
    key: str | None
    is_tombstone: bool
    send_time: float
    ack_time: float = math.inf
    offset: int | None = None


def read_writes(checker, prefix):
    """Returns the writes of one producer, indexed by sequence."""
    writes = []
    for path in checker.list_histories(prefix):
        for kind, event_time, fields in checker.read_history(path):
            if kind == "send":
                writes.append(Write(*fields, event_time))
            elif kind == "ack":
                sequence, offset = fields
                writes[sequence].ack_time = event_time
                writes[sequence].offset = offset if offset is not None and offset >= 0 else None
    for write in writes:
        if write.ack_time == math.inf:
            checker.report_violation("UNANSWERED_SEND", prefix, write.sequence)
    return writes


def assign_offsets(checker, writes):
    """Returns each partition's writes, indexed by offset. It has one idempotent producer, whose sends all succeed."""
    logs = defaultdict(list)
    for write in writes:
        log = logs[write.partition]
        if write.offset not in (None, len(log)):
            checker.report_violation("OFFSET_CONFLICT", write, len(log))
        write.offset = len(log)
        log.append(write)
    return logs


def check_retention(checker, prefix="retention"):
    """No record leaves the log within retention_s of its send, records do leave it, and none returns."""
    logs = assign_offsets(checker, read_writes(checker, f"{prefix}-writer"))
    trimmed_partitions = set()
    scanner_paths = sorted(checker.directory.glob(f"{prefix}-scanner*.jsonl"))
    for path in checker.list_histories(f"{prefix}-poller") + scanner_paths:
        previous_offsets = {}
        for kind, event_time, fields in checker.read_history(path):
            if kind != "log-start":
                continue
            partition, start_offset, retention_s = fields
            # A scanner records only a lower bound of the log start.
            if path not in scanner_paths and start_offset < previous_offsets.get(partition, 0):
                checker.report_violation(
                    "LOG_START_REWIND", path.stem, event_time, *fields, previous_offsets[partition]
                )
            previous_offsets[partition] = start_offset
            if start_offset == 0:
                continue
            trimmed_partitions.add(partition)
            log = logs[partition]
            age_s = event_time - log[start_offset - 1].send_time if start_offset <= len(log) else 0
            checker.counts[f"{prefix} log starts within 10 s of the limit"] += age_s < retention_s + 10
            if age_s < retention_s:
                checker.report_violation("EARLY_DELETION", event_time, *fields, log[start_offset - 1 : start_offset])
    for partition in logs.keys() - trimmed_partitions:
        checker.report_violation("NO_DELETION", prefix, partition)


def check_scanned_records(checker, log, records, details):
    """Returns the offset of each key's last record."""
    last_offsets, previous_offset = {}, -1
    for offset, sequence, key, is_tombstone in records:
        if offset <= previous_offset:
            checker.report_violation("OFFSET_REWIND", *details, offset)
        elif offset >= len(log) or (sequence, key, is_tombstone) != (
            log[offset].sequence,
            log[offset].key,
            log[offset].is_tombstone,
        ):
            checker.report_violation("CORRUPT_RECORD", *details, offset, sequence, key)
        previous_offset = last_offsets[key] = offset
    return last_offsets


def check_scanned_keys(checker, writes_by_key, last_offsets, delete_retention_s, retention_s, details):
    """Checks each key whose last send before the scan's end was acknowledged before the scan's start."""
    _, start_time, end_time, _ = details
    for key, writes in writes_by_key.items():
        index = bisect.bisect(writes, end_time, key=lambda write: write.send_time)
        if index == 0 or writes[index - 1].ack_time >= start_time:
            continue
        latest, last_offset = writes[index - 1], last_offsets.get(key)
        if last_offset is None and end_time - latest.send_time >= retention_s:
            continue
        checker.counts["compacted keys checked"] += 1
        if last_offset == latest.offset:
            continue
        if not latest.is_tombstone:
            checker.report_violation("LOST_LATEST_VALUE", *details, latest, last_offset)
        elif end_time - latest.send_time < delete_retention_s:
            checker.report_violation("EARLY_TOMBSTONE_REMOVAL", *details, latest, last_offset)
        elif last_offset is None or any(write.offset == last_offset and write.is_tombstone for write in writes):
            checker.counts["compacted keys without their tombstone"] += 1
        elif end_time - start_time < delete_retention_s:
            checker.report_violation("DELETED_KEY_RETURNED", *details, latest, last_offset)
        else:
            checker.counts["deleted keys in scans longer than delete.retention.ms"] += 1


def check_scan_progress(checker, scans):
    """A scan that timed out has stalled if a later one of its partition completed MAX_SCAN_DELAY_S before that."""
    for (name, start_time, end_time, partition), is_complete in scans:
        if not is_complete and any(
            other_is_complete
            and other_partition == partition
            and start_time < other_start_time
            and other_end_time < end_time - MAX_SCAN_DELAY_S
            for (_, other_start_time, other_end_time, other_partition), other_is_complete in scans
        ):
            checker.report_violation("STALLED_SCAN", name, start_time, end_time, partition)


def check_compaction(checker, prefix="compaction", retention_s=math.inf):
    """A scan has each key's latest value and no deleted key, and compaction does remove records."""
    logs = assign_offsets(checker, read_writes(checker, f"{prefix}-writer"))
    keys = defaultdict(lambda: defaultdict(list))
    for partition, log in logs.items():
        for write in log:
            keys[partition][write.key].append(write)
    scans = []
    for path in checker.list_histories(f"{prefix}-scanner"):
        is_final = False
        for kind, end_time, fields in checker.read_history(path):
            is_final = is_final or kind == "final-scans"
            if kind != "scan":
                continue
            partition, start_time, is_complete, delete_retention_s, records = fields
            details = (path.stem, start_time, end_time, partition)
            scans.append((details, is_complete))
            last_offsets = check_scanned_records(checker, logs[partition], records, details)
            checker.counts[f"{prefix} complete scans"] += is_complete
            if is_complete:
                check_scanned_keys(checker, keys[partition], last_offsets, delete_retention_s, retention_s, details)
            if is_final and not is_complete:
                checker.report_violation("INCOMPLETE_READ", *details)
            elif is_final and len(records) == len(logs[partition]):
                checker.report_violation("NO_COMPACTION", *details)
    check_scan_progress(checker, scans)
