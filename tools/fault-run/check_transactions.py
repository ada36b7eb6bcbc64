"""Checks the histories of record_transactions.py. Each function takes the HistoryChecker that collects the results."""

from collections import defaultdict


def read_log(checker, path):
    """Returns each partition's (offset, value) pairs in the order of delivery."""
    log = defaultdict(list)
    for kind, _, fields in checker.read_history(path):
        if kind == "read":
            value, partition, offset = fields
            log[partition].append((offset, value))
        elif kind == "stable-end" and any(stable_offset < end_offset for stable_offset, end_offset in zip(*fields)):
            checker.report_violation("HANGING_TRANSACTION", path.stem, *fields)
    return log


def index_transactions(checker, log):
    """Returns the visible record indexes by (writer, number)."""
    visible_indexes = defaultdict(set)
    for partition, records in log.items():
        last_positions = {}
        for offset, value in records:
            writer, number, index = value.split(":")
            position = (int(number), int(index))
            if int(index) in visible_indexes[writer, int(number)]:
                checker.report_violation("DUPLICATE_RECORD", value, partition, offset)
            elif position < last_positions.get(writer, position):
                checker.report_violation("REORDERED_RECORD", value, partition, offset)
            visible_indexes[writer, int(number)].add(int(index))
            last_positions[writer] = position
    return visible_indexes


def check_writer(checker, path, visible_indexes):
    """Removes the writer's transactions from visible_indexes, so that only invented ones remain."""
    record_count, last_visible_number = 0, -1
    for kind, event_time, fields in checker.read_history(path):
        if kind == "begin":
            record_count = fields[1]
        elif kind == "outcome":
            number, action, outcome = fields
            checker.counts[f"transactions with the action {action} and the outcome {outcome}"] += 1
            indexes = visible_indexes.pop((path.stem, number), set())
            if indexes:
                last_visible_number = number
            if outcome == "committed-after-fencing":
                checker.report_violation("FENCED_COMMIT", path.stem, event_time, number)
            elif indexes and outcome == "aborted":
                checker.report_violation("ABORTED_READ", path.stem, event_time, number)
            elif not indexes and outcome == "committed":
                checker.report_violation("LOST_TRANSACTION", path.stem, event_time, number)
            elif indexes and indexes != set(range(record_count)):
                checker.report_violation("PARTIAL_TRANSACTION", path.stem, event_time, number, indexes)
        elif kind == "stable-offset" and fields[0] != last_visible_number:
            checker.report_violation("NON_ATOMIC_OFFSET", path.stem, event_time, fields[0], last_visible_number)
    if last_visible_number < 0:
        checker.report_violation("NO_TRANSACTION", path.stem)


def check_transactions(checker):
    for final_path in checker.list_histories("transactions-final"):
        log = read_log(checker, final_path)
        for path in checker.list_histories("transactions-tail"):
            tail_log = read_log(checker, path)
            for partition in log.keys() | tail_log.keys():
                if log[partition] != tail_log[partition]:
                    differences = sorted(set(log[partition]) ^ set(tail_log[partition]))
                    checker.report_violation("DIFFERENT_COMMITTED_READS", partition, differences[:5])
        visible_indexes = index_transactions(checker, log)
        for path in checker.list_histories("transactions-writer"):
            check_writer(checker, path, visible_indexes)
        for transaction in visible_indexes:
            checker.report_violation("INVENTED_RECORD", transaction)
