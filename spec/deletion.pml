/*
 * Deletions across elections of any log, as forced ones are (RecordDeletions, DeletedPrefixes,
 * Leader.applyDeletedPrefixes, Leader.adoptFollowerLogStart, Follower.findRollbackPosition).
 *
 * It assumes what reconciliation.pml checks, that a follower keeps exactly the prefix that it shares with the leader.
 */

#ifndef BROKER_COUNT
#define BROKER_COUNT 2
#endif
#ifndef MAX_LEADERS
#define MAX_LEADERS 4
#endif

#include "logs.h"

#define NO_EPOCH 255
#define ENTRIES_BELOW(epoch) (BIT(2 * (epoch)) - 1)
#define RECORD_COUNT(entries) \
    (HAS(entries, 1) + HAS(entries, 3) + HAS(entries, 5) + HAS(entries, 7) + HAS(entries, 9) + HAS(entries, 11))
#define FOR_EACH_EPOCH(index) for (index : 0 .. MAX_LEADERS - 1)

short log[BROKER_COUNT]; /* With the entries below the start offset, which only assertions use. */
byte start_offset[BROKER_COUNT];
byte following;
byte leader, epoch;

byte deleted_offset[MAX_LEADERS]; /* PartitionInfo.deletedPrefixes, by epoch. */
byte base_epoch[MAX_LEADERS], base_offset[MAX_LEADERS]; /* DeletedPrefixes.forks, by epoch. */
byte request_epoch = NO_EPOCH, request_offset; /* A DeleteRecordsRequest in transit. */

/* For the assertions. */
short request_records;
short deleted;   /* The records of the requests that the controller has stored. */
short permitted; /* The records that a request or retention may delete. */

hidden short i, j, below, offset, branch;

/* Sets `below` to the records of the leader's log below `limit`. */
inline find_records_below(limit) {
    below = 0;
    FOR_EACH_EPOCH(i) {
        below = below | (RECORD_COUNT(log[leader] & ENTRIES_BELOW(i + 1)) <= limit -> log[leader] & RECORD(i) : 0)
    }
    skip
}

inline apply_deleted_prefixes() {
    FOR_EACH_EPOCH(i) {
#ifdef NO_PREFIX_EPOCH
        offset = MIN(deleted_offset[i], RECORD_COUNT(log[leader]));
#else
        offset = deleted_offset[i];
        branch = i;
#ifndef NO_FORKS
        FOR_EACH_EPOCH(j) {
            if
            :: branch > 0 && (log[leader] & MARKER(branch)) == 0 ->
                offset = MIN(offset, base_offset[branch]);
                branch = base_epoch[branch]
            :: else
            fi
        }
#endif
        offset = MIN(offset, RECORD_COUNT(log[leader] & ENTRIES_BELOW(branch + 1)));
#endif
        start_offset[leader] = (offset > start_offset[leader] -> offset : start_offset[leader])
    }
    skip
}

inline check_no_record_is_lost() {
    find_records_below(start_offset[leader]);
    assert(CONTAINS(permitted, below))
}

inline elect_self() {
    epoch++;
    leader = self;
    following = 0;
    FOR_EACH_EPOCH(i) { base_epoch[epoch] = ((log[self] & MARKER(i)) != 0 -> i : base_epoch[epoch]) }
    base_offset[epoch] = RECORD_COUNT(log[self]);
    log[self] = log[self] | MARKER(epoch);
#ifndef NO_PREFIX_AT_ELECTION
    apply_deleted_prefixes();
#endif
    check_no_record_is_lost();
    assert(CONTAINS(below, deleted & log[self])) /* The leader serves no deleted record. */
}

inline join_leader() {
    log[self] = log[self] & log[leader];
    if
    :: start_offset[self] > RECORD_COUNT(log[self]) ->
#ifdef NO_COMMON_PREFIX_LIMIT
        start_offset[self] = MIN(start_offset[self], RECORD_COUNT(log[leader]))
#else
        log[self] = 0;
        start_offset[self] = 0
#endif
    :: else
    fi;
    following = following | BIT(self)
}

inline store_request() {
#ifdef NO_DELETION_EPOCH_CHECK
    request_epoch = epoch;
#endif
    if
    :: request_epoch == epoch ->
#ifdef NO_EARLIER_PREFIXES
        FOR_EACH_EPOCH(i) { deleted_offset[i] = (i < epoch -> 0 : deleted_offset[i]) }
#endif
        deleted_offset[epoch] = (request_offset > deleted_offset[epoch] -> request_offset : deleted_offset[epoch]);
        deleted = deleted | request_records
    :: else
    fi;
    request_epoch = NO_EPOCH;
    request_offset = 0;
    request_records = 0
}

proctype Broker(byte self) {
end:
    do
    :: d_step { epoch + 1 < MAX_LEADERS -> elect_self() }
    :: d_step { self == leader -> log[self] = log[self] | RECORD(epoch) }

    /* DeleteRecords, whose offset rises in steps before it is sent. */
    :: d_step {
        self == leader && (request_epoch == NO_EPOCH || request_epoch == epoch) &&
        request_offset < RECORD_COUNT(log[self]) ->
        request_epoch = epoch;
        request_offset = (request_offset < start_offset[self] -> start_offset[self] : request_offset + 1);
        find_records_below(request_offset);
        request_records = below;
        permitted = permitted | below
    }
    :: d_step { self == leader && request_epoch != NO_EPOCH -> store_request() }
    :: d_step { self == leader -> apply_deleted_prefixes(); check_no_record_is_lost() }

    /* Retention, which the metadata does not store. */
    :: d_step {
        self == leader && start_offset[self] < RECORD_COUNT(log[self]) ->
        start_offset[self]++;
        find_records_below(start_offset[self]);
        permitted = permitted | below
    }

    :: d_step { self != leader && !HAS(following, self) -> join_leader() }
    :: d_step { HAS(following, self) -> log[self] = log[self] | LOWEST(log[leader] & ~log[self]) }
    :: d_step {
        HAS(following, self) && start_offset[self] < MIN(start_offset[leader], RECORD_COUNT(log[self])) ->
        start_offset[self]++
    }
    :: d_step {
        HAS(following, self) && start_offset[self] > start_offset[leader] ->
        start_offset[leader] = start_offset[self];
        check_no_record_is_lost()
    }
    od
}

init {
    byte broker;
    atomic {
        log[0] = MARKER(0);
        FOR_EACH_BROKER(broker) { run Broker(broker) }
    }
}
