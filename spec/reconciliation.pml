/*
 * How a follower joins a leader's log: truncation by epoch history, log start, snapshots and tail join
 * (OutboundStream.checkPosition, Follower.onDiverged, Follower.onSnapshot, EpochTable).
 *
 * It assumes what partition.pml checks, that every leader has all committed entries, and checks what partition.pml
 * assumes, that a follower keeps exactly the prefix that it shares with the leader.
 */

#ifndef BROKER_COUNT
#define BROKER_COUNT 2
#endif
#ifndef MAX_LEADERS
#define MAX_LEADERS 4
#endif

#include "logs.h"

#define NO_EPOCH (-1)
#define ENTRIES_BELOW(epoch) (BIT(2 * (epoch)) - 1)
#define RECORD_COUNT(entries) \
    (HAS(entries, 1) + HAS(entries, 3) + HAS(entries, 5) + HAS(entries, 7) + HAS(entries, 9) + HAS(entries, 11))
#define END_OFFSET(broker) RECORD_COUNT(log[broker])
#define FOR_EACH_EPOCH(index) for (index : 0 .. MAX_LEADERS - 1)

short log[BROKER_COUNT];     /* With the entries below the start offset, which only assertions use. */
byte history[BROKER_COUNT];  /* The set of epochs that the broker still knows. */
byte start_offset[BROKER_COUNT];
byte committed_offset[BROKER_COUNT];
byte following; /* The followers whose position the leader has accepted. */
byte leader, epoch;
short committed;

hidden short i, kept, found_epoch, found_offset, end_epoch, leader_end_epoch, leader_end_offset;

/* EpochHistory.findEpochEnd: sets found_epoch and found_offset. */
inline find_epoch_end(broker, limit) {
    found_epoch = NO_EPOCH;
    found_offset = END_OFFSET(broker);
    FOR_EACH_EPOCH(i) {
        if
        :: HAS(history[broker], i) && i <= limit -> found_epoch = i
        :: HAS(history[broker], i) && i > limit ->
            found_offset = MIN(found_offset, RECORD_COUNT(log[broker] & ENTRIES_BELOW(i)))
        :: else
        fi
    }
}

/* Sets `kept` to the entries of the broker's log up to the position. */
inline find_prefix(broker, last_epoch, offset) {
    kept = log[broker] & ENTRIES_BELOW(last_epoch + 1);
    FOR_EACH_EPOCH(i) {
        kept = (RECORD_COUNT(kept & ENTRIES_BELOW(i + 1)) > offset -> kept & ~RECORD(i) : kept)
    }
}

inline truncate_log(last_epoch, offset) {
    find_prefix(self, last_epoch, offset);
    assert(CONTAINS(kept, log[self] & log[leader])); /* No shared entry is lost, not even a marker. */
    log[self] = kept;
    history[self] = history[self] & BIT(last_epoch + 1) - 1
}

/* LogState.createSnapshot and resetTo: the history up to the start offset, in one step. */
inline install_snapshot() {
    assert(start_offset[leader] >= committed_offset[self]); /* Otherwise the follower would refuse for good. */
    assert(RECORD_COUNT(log[self] & log[leader]) <= start_offset[leader]); /* No retained record is lost. */
    history[self] = 0;
    FOR_EACH_EPOCH(i) {
        if
        :: HAS(history[leader], i) && RECORD_COUNT(log[leader] & ENTRIES_BELOW(i)) <= start_offset[leader] ->
#ifdef NO_SNAPSHOT_HISTORY
            history[self] = 0;
#endif
            history[self] = history[self] | BIT(i);
            end_epoch = i
        :: else
        fi
    }
    find_prefix(leader, end_epoch, start_offset[leader]);
    log[self] = kept;
    start_offset[self] = start_offset[leader];
    committed_offset[self] = start_offset[leader];
    following = following | BIT(self)
}

/* PartitionLog.skipTo: the log continues from the leader's high watermark, with the epochs of the skipped range. */
inline join_tail() {
    assert(CONTAINS(log[leader], log[self])); /* The skip commits all that the follower keeps. */
    FOR_EACH_EPOCH(i) {
        if
        :: HAS(history[leader], i) && RECORD_COUNT(log[leader] & ENTRIES_BELOW(i)) <= committed_offset[leader] ->
#ifndef NO_JOIN_HISTORY
            history[self] = history[self] | BIT(i);
#endif
            end_epoch = i
        :: else
        fi
    }
    history[self] = history[self] | BIT(end_epoch);
    find_prefix(leader, end_epoch, committed_offset[leader]);
    log[self] = kept;
    committed_offset[self] = committed_offset[leader]
}

inline handle_divergence() {
    find_epoch_end(self, leader_end_epoch);
    if
    :: found_epoch == leader_end_epoch -> found_offset = MIN(found_offset, leader_end_offset)
    :: else
    fi;
#ifdef NO_EPOCH_TRUNCATION
    found_offset = committed_offset[self];
#endif
    if
    :: found_epoch != NO_EPOCH && found_offset >= committed_offset[self] ->
        truncate_log(found_epoch, found_offset);
#ifdef NO_SECOND_POSITION_CHECK
        following = following | BIT(self)
#endif
    :: else ->
        assert(committed_offset[self] == 0); /* Otherwise the follower would refuse for good. */
        truncate_log(NO_EPOCH, 0)
    fi
}

/* One round of a subscription. */
inline check_position() {
    find_epoch_end(self, epoch);
    end_epoch = found_epoch;
    find_epoch_end(leader, end_epoch);
    leader_end_epoch = found_epoch;
    leader_end_offset = found_offset;
    if
    :: end_epoch == NO_EPOCH && start_offset[leader] == 0 -> following = following | BIT(self)
    :: else ->
        if
        :: leader_end_epoch == NO_EPOCH -> install_snapshot()
        :: leader_end_epoch != NO_EPOCH && leader_end_epoch == end_epoch && leader_end_offset >= END_OFFSET(self) ->
            following = following | BIT(self)
        :: else -> handle_divergence()
        fi
    fi
}

inline fetch_entry() {
    kept = LOWEST(log[leader] & ~log[self]);
    log[self] = log[self] | kept;
    FOR_EACH_EPOCH(i) { history[self] = history[self] | (kept == MARKER(i) -> BIT(i) : 0) }
    skip
}

/* EpochTable.removeEpochsEndingBelow, for any number of retained epochs: removes the oldest one if it is deleted. */
inline remove_oldest_epoch() {
    kept = history[self] & ~LOWEST(history[self]);
    FOR_EACH_EPOCH(i) {
        found_offset = RECORD_COUNT(log[self] & ENTRIES_BELOW(i));
#ifdef NO_BOUNDARY_EPOCH
        found_offset--;
#endif
        if
        :: HAS(kept, i) && found_offset < start_offset[self] -> history[self] = kept
        :: else
        fi
    }
    skip
}

#ifdef NO_JOIN_POSITION_CHECK
#define MAY_JOIN (self != leader)
#else
#define MAY_JOIN HAS(following, self)
#endif

#ifdef NO_START_LIMIT
#define START_LIMIT END_OFFSET(self)
#else
#define START_LIMIT committed_offset[self]
#endif

proctype Broker(byte self) {
end:
    do
    :: d_step {
        epoch + 1 < MAX_LEADERS && CONTAINS(log[self], committed) ->
#ifdef NO_EMPTY_EPOCHS
        FOR_EACH_EPOCH(i) { history[self] = history[self] & ~(CONTAINS(log[self], RECORD(i)) -> 0 : BIT(i)) }
#endif
        epoch++;
        leader = self;
        following = 0;
        log[self] = log[self] | MARKER(epoch);
        history[self] = history[self] | BIT(epoch)
    }
    :: d_step { self == leader -> log[self] = log[self] | RECORD(epoch) }
    :: d_step { self == leader -> committed = log[self]; committed_offset[self] = END_OFFSET(self) }
    :: d_step { start_offset[self] < START_LIMIT -> start_offset[self]++ }
    :: d_step { start_offset[self] > 0 -> remove_oldest_epoch() }

    /* A restart may lower the committed offset. A wiped disk has an empty log. */
    :: d_step { self != leader -> following = following & ~BIT(self); committed_offset[self] = start_offset[self] }
    :: d_step {
        self != leader ->
        following = following & ~BIT(self);
        log[self] = 0;
        history[self] = 0;
        start_offset[self] = 0;
        committed_offset[self] = 0
    }

    :: d_step { self != leader && !HAS(following, self) -> check_position() }
    :: d_step {
        HAS(following, self) ->
        assert(CONTAINS(log[leader], log[self])); /* The accepted log is a prefix of the leader's. */
        if
        :: END_OFFSET(self) < start_offset[leader] -> install_snapshot()
        :: else -> fetch_entry()
        fi
    }
    :: d_step {
        MAY_JOIN && END_OFFSET(self) >= start_offset[leader] && END_OFFSET(self) < committed_offset[leader] ->
        join_tail()
    }
    :: d_step {
        HAS(following, self) && committed_offset[self] < MIN(committed_offset[leader], END_OFFSET(self)) ->
        committed_offset[self]++
    }
    od
}

init {
    byte broker;
    atomic {
        log[0] = MARKER(0);
        history[0] = BIT(0);
        FOR_EACH_BROKER(broker) { run Broker(broker) }
    }
}
