/*
 * Absent ranges over time: skips, the log start, backfill from any peer, reads from an incomplete leader, and progress.
 *
 * It assumes what partition.pml checks: a leader's position includes all committed records, and a record commits on
 * two disks. Sets of offsets are bit masks. Progress means that once faults and appends stop, the steps that remain
 * end with all replicas complete. They are finite, since each one adds a record or raises an offset.
 */

#define BROKER_COUNT 3
#ifndef MAX_OFFSETS
#define MAX_OFFSETS 2
#endif
#ifndef MAX_FAULTS
#define MAX_FAULTS 2 /* Elections, restarts and wipes. */
#endif

#include "logs.h"

typedef Log {
    byte start_offset;
    byte end_offset;
    byte absent;
    byte data /* The offsets at which it really has the committed record. Only assertions read it. */
}

Log memory[BROKER_COUNT];
Log disk[BROKER_COUNT];
byte diverged; /* The brokers that have a deposed leader's record at their end offset. */
byte leader, committed_offset, deleted_offset, fault_count;
byte unrepaired;
bool faults_stopped;

hidden byte i, j, copy_count;

#define SELF memory[self]
#define LEADER memory[leader]
#define BELOW(offset) (BIT(offset) - 1)
#define CLAIMED(log) (BELOW(log.end_offset) & ~BELOW(log.start_offset) & ~log.absent)
#define IS_SYNCED (disk[self].start_offset == SELF.start_offset && disk[self].end_offset == SELF.end_offset)
#define IS_COMPLETE(broker) (disk[broker].end_offset == committed_offset && memory[broker].absent == 0)
#define IS_CURRENT(broker) (memory[broker].end_offset == committed_offset && !HAS(diverged, broker))
#define MAY_FAIL (!faults_stopped && fault_count < MAX_FAULTS)

inline copy_log(from, to) {
    to.start_offset = from.start_offset;
    to.end_offset = from.end_offset;
    to.absent = from.absent;
    to.data = from.data
}

inline sync_log(broker) {
    copy_log(memory[broker], disk[broker]);
#ifdef NO_SKIP_JOURNAL
    disk[broker].absent = 0
#endif
}

inline advance_start_offset(offset) {
    SELF.start_offset = offset;
    SELF.end_offset = (SELF.end_offset < SELF.start_offset -> SELF.start_offset : SELF.end_offset);
#ifndef NO_ABSENT_EXPIRY
    SELF.absent = SELF.absent & ~BELOW(SELF.start_offset);
#endif
    SELF.data = SELF.data & ~BELOW(SELF.start_offset)
}

inline append_record(broker) {
    memory[broker].data = memory[broker].data | BIT(memory[broker].end_offset);
    memory[broker].end_offset++
}

/* The leader and `self` make a new record durable. The third replica may lag, and may have a divergent record. */
inline commit_record() {
    append_record(leader);
    append_record(self);
    sync_log(leader);
    sync_log(self);
    committed_offset++
}

inline skip_to_high_watermark() {
#ifdef NO_SEPARATE_START
    advance_start_offset(committed_offset)
#else
    SELF.absent = SELF.absent | BELOW(committed_offset) & ~BELOW(SELF.end_offset);
    SELF.end_offset = committed_offset
#endif
}

#ifdef NO_SOURCE_CHECK
#define OFFERED(peer) (CLAIMED(memory[peer]) | (HAS(diverged, peer) -> BIT(memory[peer].end_offset) : 0))
#elif defined(NO_ANY_PEER)
#define OFFERED(peer) (peer == leader -> CLAIMED(memory[peer]) : 0)
#else
#define OFFERED(peer) CLAIMED(memory[peer])
#endif

/* The copy is synced before it is published. It survives a crash if the skip before it does. */
inline backfill_from(peer) {
    d_step {
        (SELF.absent & OFFERED(peer)) != 0 ->
        i = SELF.absent & OFFERED(peer);
        SELF.absent = SELF.absent & ~i;
        SELF.data = SELF.data | i & memory[peer].data;
        i = i & BELOW(disk[self].end_offset);
        disk[self].absent = disk[self].absent & ~i;
#ifndef NO_BACKFILL_SYNC
        disk[self].data = disk[self].data | i & memory[peer].data
#endif
    }
}

inline check_invariants() {
    /* P2: a replica has the committed record at each offset that it serves. */
    FOR_EACH_BROKER(i) {
        assert(CONTAINS(memory[i].data, CLAIMED(memory[i])));
        assert(memory[i].start_offset <= deleted_offset)
    }

    /* P6: a retained record is on two disks, less the one that is being repaired. */
    for (j : deleted_offset .. committed_offset - 1) {
        copy_count = SIZE(unrepaired);
        FOR_EACH_BROKER(i) { copy_count = copy_count + HAS(disk[i].data, j) }
        assert(copy_count >= 2)
    }
    skip
}

#define IS_BEHIND (!HAS(diverged, self) && SELF.end_offset >= LEADER.start_offset && SELF.end_offset < committed_offset)

proctype Broker(byte self) {
end:
    do
    /* Clients and faults. */
    :: d_step {
        !faults_stopped && self != leader && committed_offset < MAX_OFFSETS && IS_CURRENT(self) -> commit_record()
    }
    :: d_step {
        !faults_stopped && self == leader && SELF.start_offset < committed_offset ->
        advance_start_offset(SELF.start_offset + 1);
        deleted_offset = (deleted_offset < SELF.start_offset -> SELF.start_offset : deleted_offset)
    }
    :: d_step {
        MAY_FAIL && self != leader && IS_CURRENT(self) ->
        fault_count++;
        diverged = diverged | BIT(leader);
        leader = self
    }
    :: d_step { MAY_FAIL && self != leader -> fault_count++; copy_log(disk[self], SELF) }
    :: d_step {
        MAY_FAIL && self != leader && CONTAINS(BIT(self), unrepaired) ->
        fault_count++;
        unrepaired = BIT(self);
        diverged = diverged & ~BIT(self);
        SELF.start_offset = 0;
        SELF.end_offset = 0;
        SELF.absent = 0;
        SELF.data = 0;
        sync_log(self)
    }

    /* The protocol. A long backlog is skipped and a short one is fetched, unless the leader lacks it. */
    :: d_step { HAS(diverged, self) -> diverged = diverged & ~BIT(self) }
    :: d_step { !HAS(diverged, self) && SELF.start_offset < LEADER.start_offset -> advance_start_offset(LEADER.start_offset) }
    :: d_step { IS_BEHIND && HAS(CLAIMED(LEADER), SELF.end_offset) -> append_record(self) }
    :: d_step { IS_BEHIND && !faults_stopped -> skip_to_high_watermark() }
    :: d_step { IS_BEHIND && HAS(LEADER.absent, SELF.end_offset) -> skip_to_high_watermark() }
    :: d_step { !IS_SYNCED -> sync_log(self) }
    :: backfill_from(0)
    :: backfill_from(1)
    :: backfill_from(2)

    /* A peer that has deleted an absent range answers with its log start. */
    :: d_step {
        SELF.absent != 0 && SELF.start_offset < deleted_offset && SELF.start_offset < SELF.end_offset &&
            (memory[0].start_offset > SELF.start_offset || memory[1].start_offset > SELF.start_offset ||
                memory[2].start_offset > SELF.start_offset) ->
        advance_start_offset(SELF.start_offset + 1)
    }
    :: d_step { HAS(unrepaired, self) && IS_COMPLETE(self) -> unrepaired = 0 }
    od
}

init {
    byte broker;
    atomic {
        FOR_EACH_BROKER(broker) { run Broker(broker) }
    }
end:
    do
    :: d_step { !faults_stopped -> check_invariants() }
    :: d_step { !faults_stopped -> faults_stopped = true }
    :: timeout -> assert(IS_COMPLETE(0) && IS_COMPLETE(1) && IS_COMPLETE(2)); break
    od
}
