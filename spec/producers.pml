/*
 * What clients see across elections: an idempotent producer's retries, and the latest offset
 * (AdmissionRules, DuplicateDetector, ProducerTable, Leader.isMarkerCommitted).
 *
 * It assumes what partition.pml and reconciliation.pml check: every leader has all committed records, and a follower
 * truncates to the prefix that it shares with the leader. Any batch may arrive at any time and any number of times.
 * The producer never reuses a sequence. With EVICTION, each replica may move its row to the disk, and nothing else is
 * assumed. With EXPIRY, each replica may lose the row, and two limits are assumed away: a leader that has forgotten the
 * producer receives no batch ahead of its predecessor three times, and receives no retry
 * once all of the producer's batches are deleted.
 */

#ifndef BROKER_COUNT
#define BROKER_COUNT 2
#endif
#ifndef MAX_LEADERS
#define MAX_LEADERS 3
#endif
#ifndef MAX_OFFSETS
#define MAX_OFFSETS 4
#endif
#define BATCH_COUNT 3
#define RING_SIZE 2 /* Five in the product; smaller than BATCH_COUNT, so that a batch can leave the ring. */
#define OTHER_PRODUCER BATCH_COUNT

#include "logs.h"

typedef Replica {
    byte sequence[MAX_OFFSETS]; /* By offset, also below the start offset for the assertions. */
    byte epoch[MAX_OFFSETS];
    byte start_offset;
    byte end_offset;
    byte high_watermark;
    byte next_sequence;            /* The producer history. */
    byte first_sequence;           /* Of the row, which starts anew after an expiration. */
    bool has_expired;
    byte evicted_next_sequence;    /* The row in a ProducerPage. It shares batch_offset, since its batches are committed. */
    byte evicted_first_sequence;
    byte batch_offset[BATCH_COUNT]
}

Replica replica[BROKER_COUNT];
byte leader, leader_epoch, marker_offset;
byte following;
bool marker_committed;
byte committed_offset; /* The highest high watermark so far. */

hidden byte i, count, shown_count, found_offset;

#define SELF replica[self]
#define LEADER replica[leader]
#define MATCHES_LEADER(offset) \
    (offset < SELF.end_offset && offset < LEADER.end_offset && SELF.epoch[offset] == LEADER.epoch[offset])

/* ProducerTable.recordBatch ignores a batch that a snapshot has already covered. */
inline record_batch(batch) {
    if
    :: batch != OTHER_PRODUCER &&
            (SELF.next_sequence == 0 || SELF.end_offset > SELF.batch_offset[SELF.next_sequence - 1]) ->
        SELF.first_sequence = (SELF.next_sequence == 0 -> batch : SELF.first_sequence);
        SELF.batch_offset[batch] = SELF.end_offset;
        SELF.next_sequence = batch + 1
    :: else
    fi
}

inline append_batch(batch, batch_epoch) {
#ifdef NO_FOLLOWER_HISTORY
    if
    :: self == leader -> record_batch(batch)
    :: else
    fi;
#else
    record_batch(batch);
#endif
    SELF.sequence[SELF.end_offset] = batch;
    SELF.epoch[SELF.end_offset] = batch_epoch;
    SELF.end_offset++
}

/* P3: an acknowledgment names the committed offset of its batch. */
inline check_acknowledgment(batch, offset) {
    assert(offset < committed_offset && SELF.sequence[offset] == batch)
}

/* The duplicate completes like the original, when the high watermark passes it. */
inline acknowledge_duplicate(batch, offset) {
#ifndef NO_DUPLICATE_WAIT
    if
    :: offset < SELF.high_watermark -> check_acknowledgment(batch, offset)
    :: else
    fi
#else
    check_acknowledgment(batch, offset)
#endif
}

/* Sets count to the number of the producer's batches below limit_offset, deleted or not. */
inline count_batches(limit_offset) {
    count = 0;
    for (i : 0 .. limit_offset - 1) { count = count + (SELF.sequence[i] != OTHER_PRODUCER) }
    skip
}

/* DUPLICATE_SEQUENCE_NUMBER, once the log end is committed. A search may also have missed a batch in the log. */
inline acknowledge_without_offset(batch) {
    count_batches(committed_offset);
#ifdef NO_LOG_END_WAIT
    assert(batch < count)
#else
    assert(SELF.high_watermark < SELF.end_offset || batch < count)
#endif
}

inline append_if_space(batch) {
    if
    :: SELF.end_offset < MAX_OFFSETS -> append_batch(batch, leader_epoch)
    :: else
    fi
}

/* ExpiredBatchSearch. shown_count is the sequence after the producer's last batch in the log, or 0. */
inline search_log(batch) {
    shown_count = 0;
    found_offset = MAX_OFFSETS;
    for (i : SELF.start_offset .. SELF.end_offset - 1) {
        shown_count = (SELF.has_expired && SELF.sequence[i] != OTHER_PRODUCER -> SELF.sequence[i] + 1 : shown_count);
        found_offset = (SELF.has_expired && SELF.sequence[i] == batch -> i : found_offset)
    }
    skip
}

inline decide_unknown_producer(batch) {
    search_log(batch);
    count_batches(SELF.end_offset);
    /* ProducerStateLoss: a producer that has not expired is new. */
    assert(SELF.has_expired || count == 0);
    if
    :: found_offset < MAX_OFFSETS -> acknowledge_duplicate(batch, found_offset)
#ifdef NO_SHOWN_SEQUENCE_CHECK
    :: found_offset == MAX_OFFSETS && batch < shown_count -> append_if_space(batch)
#else
    :: found_offset == MAX_OFFSETS && batch < shown_count -> acknowledge_without_offset(batch)
#endif
    :: shown_count > 0 && batch == shown_count -> append_if_space(batch)
    :: shown_count == 0 && SELF.has_expired && batch == count -> append_if_space(batch)
#ifdef NO_STATE_LOSS_CHECK
    :: !SELF.has_expired -> append_if_space(batch)
#else
    :: !SELF.has_expired && batch == 0 -> append_if_space(batch)
#endif
    :: else
    fi
}

/* ProducerTable.restoreRow and moveIdleRow: a row that continues the evicted one absorbs it. */
inline absorb_evicted_row() {
    if
    :: SELF.evicted_next_sequence > 0 && SELF.next_sequence == 0 ->
        SELF.next_sequence = SELF.evicted_next_sequence;
        SELF.first_sequence = SELF.evicted_first_sequence
    :: SELF.evicted_next_sequence > 0 && SELF.next_sequence > 0 && SELF.first_sequence == SELF.evicted_next_sequence ->
        SELF.first_sequence = SELF.evicted_first_sequence
    :: else
    fi
}

#define IS_REMEMBERED(batch) (batch >= SELF.first_sequence && batch + RING_SIZE >= SELF.next_sequence)

inline produce_batch(batch) {
    d_step {
        self == leader ->
#ifndef NO_ROW_LOOKUP
        absorb_evicted_row();
#endif
        if
        :: SELF.next_sequence == 0 -> decide_unknown_producer(batch)
        :: batch < SELF.next_sequence && IS_REMEMBERED(batch) ->
            assert(SELF.batch_offset[batch] < SELF.end_offset && SELF.sequence[SELF.batch_offset[batch]] == batch);
            acknowledge_duplicate(batch, SELF.batch_offset[batch])
        :: batch < SELF.next_sequence && !IS_REMEMBERED(batch) -> acknowledge_without_offset(batch)
#ifdef NO_SEQUENCE_CHECK
        :: SELF.next_sequence > 0 && batch >= SELF.next_sequence -> append_if_space(batch)
#else
        :: SELF.next_sequence > 0 && batch == SELF.next_sequence -> append_if_space(batch)
#endif
        :: else /* A rejection changes nothing. */
        fi
    }
}

/* P3: the committed batches of the producer are 0, 1, 2, ... */
inline check_sequences() {
    count = 0;
    for (i : 0 .. SELF.high_watermark - 1) {
        if
        :: SELF.sequence[i] != OTHER_PRODUCER -> assert(SELF.sequence[i] == count); count++
        :: else
        fi
    }
    skip
}

inline remove_last_batch() {
    SELF.end_offset--;
#ifndef NO_HISTORY_ROLLBACK
    if
    :: SELF.sequence[SELF.end_offset] != OTHER_PRODUCER ->
        SELF.next_sequence = SELF.sequence[SELF.end_offset];
        SELF.batch_offset[SELF.next_sequence] = 0;
        if
        :: SELF.next_sequence == SELF.first_sequence -> SELF.next_sequence = 0; SELF.first_sequence = 0
        :: else
        fi
    :: else
    fi;
#endif
    SELF.sequence[SELF.end_offset] = 0;
    SELF.epoch[SELF.end_offset] = 0
}

inline continue_from(offset) {
    SELF.end_offset = offset;
    SELF.high_watermark = offset;
    for (i : 0 .. offset - 1) {
        SELF.sequence[i] = LEADER.sequence[i];
        SELF.epoch[i] = LEADER.epoch[i]
    }
    skip
}

/* A snapshot has the producer history as of the leader's high watermark, so it may be ahead of the follower's log. */
inline install_producers() {
    SELF.next_sequence = 0;
    SELF.first_sequence = 0;
    SELF.evicted_next_sequence = 0;
    SELF.evicted_first_sequence = 0;
#ifndef NO_SNAPSHOT_EXPIRY
    SELF.has_expired = LEADER.has_expired;
#endif
    for (i : 0 .. BATCH_COUNT - 1) {
        SELF.batch_offset[i] = 0;
#ifndef NO_SNAPSHOT_PAGES
        if
        :: i >= LEADER.evicted_first_sequence && i < LEADER.evicted_next_sequence && LEADER.batch_offset[i] < SELF.end_offset ->
            SELF.evicted_first_sequence = LEADER.evicted_first_sequence;
            SELF.batch_offset[i] = LEADER.batch_offset[i];
            SELF.evicted_next_sequence = i + 1
        :: else
        fi;
#endif
#ifndef NO_SNAPSHOT_PRODUCERS
        if
        :: i >= LEADER.first_sequence && i < LEADER.next_sequence && LEADER.batch_offset[i] < LEADER.high_watermark ->
            SELF.first_sequence = LEADER.first_sequence;
            SELF.batch_offset[i] = LEADER.batch_offset[i];
            SELF.next_sequence = i + 1
        :: else
        fi
#endif
    }
    skip
}

proctype Broker(byte self) {
end:
    do
    :: d_step {
        leader_epoch + 1 < MAX_LEADERS && (committed_offset == 0 || MATCHES_LEADER(committed_offset - 1)) ->
        leader_epoch++;
        leader = self;
        marker_offset = SELF.end_offset;
        marker_committed = false;
        following = 0
    }

    :: produce_batch(0)
    :: produce_batch(1)
    :: produce_batch(2)
    :: d_step { self == leader && SELF.end_offset < MAX_OFFSETS -> append_batch(OTHER_PRODUCER, leader_epoch) }
    :: d_step {
        self == leader && (!marker_committed || SELF.high_watermark < SELF.end_offset) ->
        SELF.high_watermark = (marker_committed -> SELF.high_watermark + 1 : marker_offset);
        marker_committed = true;
        committed_offset = SELF.high_watermark;
        check_sequences()
    }

    /* A latest-offset query never returns less than a client has seen. */
#ifdef NO_MARKER_WAIT
    :: d_step { self == leader -> assert(SELF.high_watermark >= committed_offset) }
#else
    :: d_step { self == leader && marker_committed -> assert(SELF.high_watermark >= committed_offset) }
#endif

    :: d_step { SELF.start_offset < SELF.high_watermark -> SELF.start_offset++ }
#ifdef EVICTION
    :: d_step {
#ifdef NO_EVICTION_COMMIT_CHECK
        SELF.next_sequence > 0 ->
#else
        SELF.next_sequence > 0 && SELF.batch_offset[SELF.next_sequence - 1] < SELF.high_watermark ->
#endif
        absorb_evicted_row();
        SELF.evicted_next_sequence = SELF.next_sequence;
        SELF.evicted_first_sequence = SELF.first_sequence;
        SELF.next_sequence = 0;
        SELF.first_sequence = 0
    }
#endif
#ifdef EXPIRY
    :: d_step {
        SELF.next_sequence > 0 && SELF.batch_offset[SELF.next_sequence - 1] < SELF.high_watermark ->
        SELF.has_expired = true;
        SELF.next_sequence = 0;
        SELF.first_sequence = 0;
        for (i : 0 .. BATCH_COUNT - 1) { SELF.batch_offset[i] = 0 }
        skip
    }
#endif

    :: d_step {
        self != leader && !HAS(following, self) ->
        do
        :: SELF.end_offset > 0 && !MATCHES_LEADER(SELF.end_offset - 1) -> remove_last_batch()
        :: else -> break
        od;
        following = following | BIT(self)
    }
    :: d_step {
        HAS(following, self) && SELF.end_offset < LEADER.start_offset ->
        SELF.start_offset = LEADER.start_offset;
        continue_from(LEADER.start_offset);
        install_producers()
    }

    /* A tail join. Backfill adds data and never changes the producer history. */
    :: d_step {
        HAS(following, self) && SELF.end_offset >= LEADER.start_offset && SELF.end_offset < LEADER.high_watermark ->
        continue_from(LEADER.high_watermark);
#ifndef NO_JOIN_PRODUCERS
        install_producers()
#endif
    }
    :: d_step {
        HAS(following, self) && SELF.end_offset >= LEADER.start_offset && SELF.end_offset < LEADER.end_offset ->
        append_batch(LEADER.sequence[SELF.end_offset], LEADER.epoch[SELF.end_offset])
    }
    :: d_step {
        HAS(following, self) && SELF.high_watermark < MIN(LEADER.high_watermark, SELF.end_offset) ->
        SELF.high_watermark++
    }
    od
}

init {
    byte broker;
    atomic {
        FOR_EACH_BROKER(broker) { run Broker(broker) }
    }
}
