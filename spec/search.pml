/*
 * A log search after an accepted loss of metadata (LogSearchPolicy, LogSearchProgress, LogSelection, Candidate).
 *
 * Controllers that continue from old disks elect any broker, in any epoch above that of its log, so two leaders can
 * have one epoch. Brokers reject such controllers rather than truncate acknowledged records. The surviving metadata and
 * the disks know any subset of the brokers. A search that ends by itself must keep every acknowledged record.
 */

#define BROKER_COUNT 3
#define ALL_BROKERS 7
#define K 2
#ifndef MAX_LEADERS
#define MAX_LEADERS 2 /* After the first; at most 3. */
#endif
#ifndef MAX_MARKER_COUNT
#define MAX_MARKER_COUNT 2 /* In a reply. */
#endif

#include "logs.h"

/* Here the bits of a log belong to leaders in the order of their elections, and a marker's ID is that index. */
byte log[BROKER_COUNT];
byte epoch[MAX_LEADERS + 1];
byte leader[MAX_LEADERS + 1];
byte leader_count = 1;
byte acknowledged;

/* The search. */
bool searching;
byte known;  /* The brokers that are registered, or whose ID is on a disk. */
byte failed; /* The brokers whose directory has failed. They reply without their log. */
byte replied;
bool has_wiped_disk;

hidden byte i, j, holders, candidates, winner, common_end, marker_count, is_unambiguous;
hidden byte markers[BROKER_COUNT], position[BROKER_COUNT], prefixes[BROKER_COUNT];

#define LAST_LEADER(entries) ((entries) >= MARKER(3) -> 3 : ((entries) >= MARKER(2) -> 2 : ((entries) >= MARKER(1) -> 1 : 0)))
#define END_EPOCH(entries) epoch[LAST_LEADER(entries)]
#define END_OFFSET(entries) (HAS(entries, 1) + HAS(entries, 3) + HAS(entries, 5) + HAS(entries, 7))
#define OFFSET_BEFORE(entries, index) END_OFFSET((entries) & (MARKER(index) - 1))
#define IS_LEADING(index) ((index) < leader_count && LAST_LEADER(log[leader[index]]) == (index) && log[leader[index]] != 0)

/* PositionReporter.createReply: the markers of the last epochs that start below the end offset. */
inline create_reply(broker) {
    markers[broker] = 0;
    marker_count = 0;
    for (j : 0 .. MAX_LEADERS) {
        if
        :: CONTAINS(log[broker], MARKER(MAX_LEADERS - j)) && marker_count < MAX_MARKER_COUNT &&
                OFFSET_BEFORE(log[broker], MAX_LEADERS - j) < END_OFFSET(log[broker]) ->
            markers[broker] = markers[broker] | BIT(MAX_LEADERS - j);
            marker_count++
        :: else
        fi
    }
    position[broker] = (log[broker] == 0 -> 0 : 8 * (END_EPOCH(log[broker]) + 1) + END_OFFSET(log[broker]))
}

#ifdef NO_MARKER_ID
#define MATCHES_MARKER(a, own, b, other) \
    (epoch[own] == epoch[other] && OFFSET_BEFORE(log[a], own) == OFFSET_BEFORE(log[b], other))
#else
#define MATCHES_MARKER(a, own, b, other) (own == other)
#endif

/* Candidate.isPrefixOf: sets bit a of prefixes[b]. */
inline compare_logs(a, b) {
    common_end = 0;
    for (i : 0 .. MAX_LEADERS) {
        for (j : 0 .. MAX_LEADERS) {
            if
            :: HAS(markers[a], i) && HAS(markers[b], j) && MATCHES_MARKER(a, i, b, j) ->
                common_end = MIN(OFFSET_BEFORE(log[a], i + 1), OFFSET_BEFORE(log[b], j + 1))
            :: else
            fi
        }
    }
    prefixes[b] = prefixes[b] | (a == b || common_end == END_OFFSET(log[a]) -> BIT(a) : 0)
}

#ifdef NO_BROKER_LIST
#define AWAITED known
#else
#define AWAITED ALL_BROKERS
#endif
#ifdef NO_FAILED_DIRECTORY_WAIT
#define SEARCHED replied
#else
#define SEARCHED (replied & ~failed)
#endif

inline check_search() {
    candidates = replied & ~failed;
    FOR_EACH_BROKER(first) { create_reply(first); prefixes[first] = 0 }
    FOR_EACH_BROKER(first) { FOR_EACH_BROKER(second) { compare_logs(first, second) } }
    FOR_EACH_BROKER(winner) {
#ifdef NO_PREFIX_PROOF
        is_unambiguous = true;
        FOR_EACH_BROKER(j) { is_unambiguous = is_unambiguous && (!HAS(candidates, j) || position[j] <= position[winner]) }
#else
        is_unambiguous = CONTAINS(prefixes[winner], candidates);
#endif
        assert(!HAS(candidates, winner) || !is_unambiguous || CONTAINS(log[winner], acknowledged))
    }
}

inline acknowledge_records() {
    for (i : 0 .. MAX_LEADERS) {
        holders = 0;
        FOR_EACH_BROKER(j) { holders = holders + CONTAINS(log[j], RECORD(i)) }
        acknowledged = acknowledged | (holders >= K -> RECORD(i) : 0)
    }
}

inline elect_leader(new_epoch) {
    d_step {
        !searching && leader_count <= MAX_LEADERS && new_epoch > END_EPOCH(log[self]) ->
        epoch[leader_count] = new_epoch;
        leader[leader_count] = self;
        log[self] = log[self] | MARKER(leader_count);
        leader_count++
    }
}

inline follow_leader(index) {
    d_step {
        !searching && IS_LEADING(index) && CONTAINS(log[leader[index]], log[self] & acknowledged) ->
        log[self] = log[leader[index]];
        acknowledge_records();
        skip
    }
}

proctype Broker(byte self) {
end:
    do
    :: elect_leader(1)
    :: elect_leader(2)
    :: elect_leader(3)
    :: d_step {
        !searching && leader[LAST_LEADER(log[self])] == self ->
        log[self] = log[self] | RECORD(LAST_LEADER(log[self]))
    }
    :: follow_leader(0)
    :: follow_leader(1)
    :: follow_leader(2)
#if MAX_LEADERS > 2
    :: follow_leader(3)
#endif
    :: d_step { searching && replied == 0 && !has_wiped_disk -> has_wiped_disk = true; log[self] = 0 }
    :: d_step { searching && replied == 0 -> known = known | BIT(self) }
    :: d_step { searching && replied == 0 -> failed = failed | BIT(self) }
    :: d_step { searching -> replied = replied | BIT(self); known = known | BIT(self) }
    od
}

init {
    byte first, second;
    atomic {
        FOR_EACH_BROKER(first) {
            log[first] = MARKER(0);
            run Broker(first)
        }
    }
    searching = true;
end:
    do
    :: d_step { CONTAINS(SEARCHED, AWAITED) -> check_search(); first = 0; second = 0 }
    od
}
