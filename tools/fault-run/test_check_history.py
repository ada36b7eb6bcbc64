"""Plants one violation at a time in a valid history. Run with: python3 -m unittest discover tools/fault-run"""

import json
import tempfile
import unittest
from pathlib import Path

from check_history import HistoryChecker
from client_deadlock import is_known_deadlock

# (key, is_tombstone) by offset.
COMPACTED_WRITES = [("a", False), ("a", False), ("b", False), ("b", True)]


def build_writes(writes):
    sends = [["send", 10, sequence, 0, *write] for sequence, write in enumerate(writes)]
    return sends + [["ack", 11, sequence, sequence] for sequence in range(len(writes))]


def build_scan(start_time, end_time, offsets, is_complete=True):
    records = [[offset, offset, *COMPACTED_WRITES[offset]] for offset in offsets]
    return ["scan", end_time, 0, start_time, is_complete, 20, records]


def build_reads(sequences):
    return [["read", 12, f"p:{sequence}", 0, offset] for offset, sequence in enumerate(sequences)]


def build_committed_reads(values):
    reads = [["read", 5, f"transactions-writer:{value}", 0, offset] for offset, value in enumerate(values)]
    return [*reads, ["stable-end", 6, [9], [9]]]


def build_transactions(outcomes=("committed", "aborted"), values=("1:0", "1:1"), stable_offset=1):
    """Each transaction has two records, and both readers agree on values."""
    events = []
    for number, outcome in enumerate(outcomes, 1):
        events += [["begin", 1, number, 2], ["outcome", 2, number, "commit", outcome]]
    return {
        "transactions-writer": [*events, ["stable-offset", 3, stable_offset]],
        "transactions-tail": build_committed_reads(values),
        "transactions-final": build_committed_reads(values),
    }


def build_histories(stored_sequences=(0, 1, 2)):
    """Three records are acknowledged, and every reader agrees on stored_sequences."""
    offsets = {sequence: stored_sequences.index(sequence) for sequence in stored_sequences}
    return {
        "producer": [["send", 10, f"p:{i}", 0] for i in range(3)]
        + [["ack", 11, f"p:{i}", 0, offsets.get(i)] for i in range(3)],
        "final": [["log-end", 20, [len(stored_sequences)]], *build_reads(stored_sequences)],
        "tail": build_reads(stored_sequences),
        "member": [["assign", 9, [0]], *build_reads(stored_sequences), ["commit", 13, "g", 0, 2, True, 12.9]],
        "incremental": [["assign", 9, [0]], *build_reads(stored_sequences), ["commit", 13, "g", 0, 2, True, 12.9]],
        "settings": [["commit", 1, "s", 0, 1, True, 1], ["commit", 2, "s", 0, 2, True, 2]],
        **build_transactions(),
        "committer": [
            ["commit", 1, "g", 0, 1, True, 1],
            ["commit", 2, "g", 0, 2, True, 2],
            ["offsets", 3, "g", [[0, 2]]],
        ],
        "deleter": [["delete-request", 1, 5], ["delete-ack", 1, 5], ["delete-request", 2, 9], ["log-start", 3, 9]],
        "replay": [["seek", 12, 0, 1], *build_reads(stored_sequences)[1:]],
        "quorum": build_writes([(None, False)]),
        "retention-writer": build_writes([(None, False)] * 2),
        "retention-poller": [["log-start", 20, 0, 0, 45], ["log-start", 56, 0, 2, 45]],
        "compaction-writer": build_writes(COMPACTED_WRITES),
        "compaction-scanner": [build_scan(12, 13, [1, 3]), ["final-scans", 50], build_scan(50, 51, [1])],
        "expiry-writer": build_writes(COMPACTED_WRITES),
        "expiry-poller": [["log-start", 56, 0, 4, 45]],
        "expiry-scanner": [build_scan(12, 13, [1, 3]), build_scan(56, 57, [])],
        "metadata": [["broker-count", 1, 4]],
        "churn": [["churn-read", 1, 1, ["1:0"]], ["commit", 1, "g", 0, 1, True, 1], ["churn-offset", 2, 2, -1]],
    }


def find_violations(histories, node_events=(), producer_log="", unfinished_name=None):
    with tempfile.TemporaryDirectory() as directory:
        for name, events in histories.items():
            last_events = [] if name == unfinished_name else [["done", 99]]
            Path(directory, f"{name}.jsonl").write_text(
                "".join(json.dumps(event) + "\n" for event in events + last_events)
            )
        Path(directory, "producer.log").write_text(producer_log)
        checker = HistoryChecker(Path(directory), node_events)
        checker.check_all()
        return set(checker.violations)


class HistoryCheckerTest(unittest.TestCase):
    def test_accepts_valid_history(self):
        self.assertEqual(find_violations(build_histories()), set())

    def test_detects_wrong_log(self):
        for expected, sequences in [
            ("DUPLICATE_RECORD", [0, 1, 1, 2]),
            ("LOST_RECORD", [0, 2]),
            ("REORDERED_RECORD", [0, 2, 1]),
            ("INVENTED_RECORD", [0, 1, 2, 3]),
        ]:
            with self.subTest(expected):
                self.assertEqual(find_violations(build_histories(sequences)), {expected})

    def test_detects_wrong_tail_reads(self):
        reads = build_reads([0, 1, 2])
        for expected, events in [
            ("OFFSET_GAP", reads[::2]),
            ("OFFSET_REWIND", reads + reads[1:]),
            ("INCOMPLETE_READ", reads[:2]),
            ("VANISHED_RECORD", build_reads([0, 7, 2])),
            ("CORRUPT_RECORD", [["read", 1, None, 0, 0], *reads[1:]]),
        ]:
            with self.subTest(expected):
                self.assertEqual(find_violations({**build_histories(), "tail": events}), {expected})

    def test_detects_wrong_acknowledged_offset(self):
        histories = build_histories()
        histories["producer"][-1][-1] = 1
        self.assertEqual(find_violations(histories), {"OFFSET_CONFLICT"})

    def test_detects_wrong_responses(self):
        for expected, name, events in [
            ("LOST_COMMIT", "committer", [["offsets", 4, "g", [[0, 1]]]]),
            ("INVENTED_COMMIT", "committer", [["offsets", 4, "g", [[0, 3]]]]),
            ("LOST_COMMIT", "member", [["assign", 14, [0]], ["read", 15, "p:1", 0, 1]]),
            ("LOST_COMMIT", "incremental", [["assign", 14, [0]], ["read", 15, "p:1", 0, 1]]),
            ("OFFSET_REWIND", "incremental", [["assign", 14, [1]], ["read", 15, "p:2", 0, 2]]),
            ("LOST_COMMIT", "settings", [["offsets", 4, "s", [[0, 1]]]]),
            ("HANGING_TRANSACTION", "transactions-final", [["stable-end", 7, [8], [9]]]),
            ("DIFFERENT_COMMITTED_READS", "transactions-tail", [["read", 7, "transactions-writer:2:0", 0, 3]]),
            ("DELETED_RECORD", "churn", [["churn-read", 3, 2, ["1:0"]]]),
            ("DELETED_COMMIT", "churn", [["churn-offset", 3, 2, 1]]),
            ("EMPTY_BROKER_LIST", "metadata", [["broker-count", 2, 0]]),
            ("WRONG_LOG_START", "deleter", [["log-start", 4, 4]]),
            ("WRONG_LOG_START", "deleter", [["log-start", 4, 10]]),
            ("OFFSET_GAP", "replay", [["seek", 13, 0, 0], ["read", 13, "p:1", 0, 1]]),
            ("EARLY_DELETION", "retention-poller", [["log-start", 54, 0, 2, 45]]),
            ("EARLY_DELETION", "retention-poller", [["log-start", 60, 0, 3, 45]]),
            ("OFFSET_CONFLICT", "retention-writer", [["send", 10, 2, 0, None, False], ["ack", 11, 2, 3]]),
            ("UNANSWERED_SEND", "quorum", [["send", 10, 1, 0, None, False]]),
            ("LOST_LATEST_VALUE", "compaction-scanner", [build_scan(60, 61, [0])]),
            ("DELETED_KEY_RETURNED", "compaction-scanner", [build_scan(60, 61, [1, 2])]),
            ("EARLY_TOMBSTONE_REMOVAL", "compaction-scanner", [build_scan(20, 21, [1])]),
            ("NO_COMPACTION", "compaction-scanner", [build_scan(60, 61, [0, 1, 2, 3])]),
            ("INCOMPLETE_READ", "compaction-scanner", [build_scan(60, 61, [], is_complete=False)]),
            ("OFFSET_REWIND", "compaction-scanner", [build_scan(60, 61, [3, 1])]),
            ("LOST_LATEST_VALUE", "expiry-scanner", [build_scan(50, 51, [])]),
            ("LOST_LATEST_VALUE", "expiry-scanner", [build_scan(60, 61, [0])]),
            ("DELETED_KEY_RETURNED", "expiry-scanner", [build_scan(60, 61, [2])]),
            ("EARLY_DELETION", "expiry-scanner", [["log-start", 54, 0, 1, 45]]),
            ("LOG_START_REWIND", "retention-poller", [["log-start", 60, 0, 1, 45]]),
            ("LOG_START_REWIND", "deleter", [["log-start", 4, 8]]),
            ("MOST_SENDS_SKIPPED", "producer", [["skip", 12]] * 4),
            ("PRODUCER_ERROR", "producer", [["fatal", 12, "p", "sequence error"]]),
            ("UNANSWERED_SEND", "producer", [["send", 12, "p:3", 0]]),
            ("READ_ERROR", "tail", [["read-error", 13, 0, "_LOG_TRUNCATION", ""]]),
        ]:
            with self.subTest(expected):
                histories = build_histories()
                histories[name] += events
                self.assertEqual(find_violations(histories), {expected})

    def test_detects_wrong_transactions(self):
        for expected, outcomes, values, stable_offset in [
            (set(), ["committed", "unknown"], ["1:0", "1:1"], 1),
            (set(), ["committed", "unknown"], ["1:0", "1:1", "2:0", "2:1"], 2),
            ({"PARTIAL_TRANSACTION"}, ["committed", "unknown"], ["1:0", "1:1", "2:0"], 2),
            ({"PARTIAL_TRANSACTION"}, ["committed"], ["1:1"], 1),
            ({"ABORTED_READ"}, ["committed", "aborted"], ["1:0", "1:1", "2:0", "2:1"], 2),
            ({"LOST_TRANSACTION"}, ["committed", "committed"], ["1:0", "1:1"], 1),
            ({"FENCED_COMMIT"}, ["committed", "committed-after-fencing"], ["1:0", "1:1"], 1),
            ({"NON_ATOMIC_OFFSET"}, ["committed", "aborted"], ["1:0", "1:1"], 2),
            ({"NON_ATOMIC_OFFSET"}, ["committed"], ["1:0", "1:1"], -1),
            ({"DUPLICATE_RECORD"}, ["committed"], ["1:0", "1:1", "1:1"], 1),
            ({"REORDERED_RECORD"}, ["committed"], ["1:1", "1:0"], 1),
            ({"INVENTED_RECORD"}, ["committed"], ["1:0", "1:1", "2:0"], 1),
            ({"NO_TRANSACTION"}, ["aborted"], [], -1),
        ]:
            with self.subTest(expected):
                histories = build_histories() | build_transactions(outcomes, values, stable_offset)
                self.assertEqual(find_violations(histories), expected)

    def test_accepts_two_owners_only_if_the_first_was_removed(self):
        for kind, end_time, expected in [("revoke", 14, set()), ("lost", 16, set()), ("revoke", 16, {"TWO_OWNERS"})]:
            histories = {**build_histories(), "incremental-2": [["assign", 15, [0]], ["revoke", 17, [0]]]}
            histories["incremental"].append([kind, end_time, [0]])
            self.assertEqual(find_violations(histories), expected)

    def test_detects_wrong_node_events(self):
        for expected, event in [
            (set(), {"event": "comparison", "kind": "WRONG_VOTERS", "actual": [101], "expected": [101]}),
            ({"WRONG_VOTERS"}, {"event": "comparison", "kind": "WRONG_VOTERS", "actual": [102], "expected": [101]}),
            ({"NODE_EXITED"}, {"event": "exit", "last_fault": "pause"}),
            ({"NODE_EXITED"}, {"event": "shutdown-timeout"}),
        ]:
            self.assertEqual(find_violations(build_histories(), [event]), expected)

    def test_detects_missing_and_unfinished_histories(self):
        histories = build_histories()
        self.assertEqual(find_violations(histories, unfinished_name="tail"), {"UNFINISHED_CLIENT"})
        del histories["transactions-final"]
        self.assertEqual(find_violations(histories), {"MISSING_HISTORY"})

    def test_detects_stalled_scan(self):
        histories = {**build_histories(), "compaction-scanner-2": [build_scan(11, 71, [], is_complete=False)]}
        self.assertEqual(find_violations(histories), {"STALLED_SCAN"})

    def test_detects_stalled_follower_reads(self):
        reads = build_reads([0, 1, 2])
        late_reads = [[kind, event_time + 31, *fields] for kind, event_time, *fields in reads]
        histories = {**build_histories(), "tail-fast": reads, "tail-rack-1": late_reads}
        self.assertEqual(find_violations(histories), {"STALLED_CONSUMER"})

    def test_accepts_a_follower_delay_only_if_the_partition_was_unavailable(self):
        def build_timed_reads(times):
            return [["read", read_time, *read[2:]] for read_time, read in zip(times, build_reads([0, 1, 2]))]

        for leader_read_times, expected in [([12, 43, 43], set()), ([12, 32, 33], {"STALLED_CONSUMER"})]:
            histories = {
                **build_histories(),
                "tail-fast": build_timed_reads(leader_read_times),
                "tail-rack-1": build_timed_reads([44, 44, 44]),
            }
            self.assertEqual(find_violations(histories), expected)

    def test_detects_retention_that_never_deletes(self):
        self.assertEqual(find_violations({**build_histories(), "retention-poller": []}), {"NO_DELETION"})

    def test_detects_acknowledgment_while_too_many_brokers_are_down(self):
        for node_ids, expected in [
            ([1, 101], set()),
            ([1, 4], {"ACK_BELOW_MIN_ISR"}),
            ([1, 2, 3, 4, 5], {"ACK_BELOW_MIN_ISR", "ACK_WITHOUT_TWO_REPLICAS"}),
        ]:
            events = [
                {"event": "interval", "kind": "down", "node": node_id, "start_time": 9, "time": 12}
                for node_id in node_ids
            ]
            self.assertEqual(find_violations(build_histories(), events), expected)

    def test_detects_epoch_bump(self):
        producer_log = "All partitions drained, bumped epoch to PID{Id:50001,Epoch:1}"
        self.assertEqual(find_violations(build_histories(), producer_log=producer_log), {"PRODUCER_EPOCH_BUMP"})


class ClientDeadlockTest(unittest.TestCase):
    def test_requires_both_threads_of_the_lock_cycle(self):
        main_thread = "\nThread 2 (LWP 12)\nrwlock_wrlock\nrd_kafka_toppar_handle_OffsetForLeaderEpoch"
        broker_thread = "\nThread 3 (LWP 13)\nmtx_lock\nrd_kafka_toppar_undelegate\nrd_kafka_broker_fail"
        self.assertTrue(is_known_deadlock(main_thread + broker_thread, 12))
        self.assertFalse(is_known_deadlock(main_thread, 12))
        self.assertFalse(is_known_deadlock(broker_thread, 12))
        self.assertFalse(is_known_deadlock(f"{main_thread}{broker_thread}\nThread 4 (LWP 14)\nthrd_join", 14))
