/*
 * What brokers serve under quorum commit: read leases, follower reads and log starts (Leader.isConfirmed,
 * Follower.canServeReads, Follower.isCurrentAt, LogStartTracker, StaleReaders).
 *
 * Three brokers, k = 2, and one election or handover. No broker restarts, since partition.pml checks durability. The
 * default checks a follower's end of the log, and DELETIONS checks the log start. All leases and all waits for a lease
 * end at the next tick, so a wait ends no earlier than a lease that began before it.
 */

#define BROKER_COUNT 3
#define ALL_BROKERS 7
#define NO_BROKER BROKER_COUNT
#define K 2

#include "logs.h"

typedef Image {
    byte epoch;
    byte leader; /* NO_BROKER during the election, which has the previous epoch. */
    byte isr;
    bool has_deleted_prefix
}

Image metadata;
Image image[BROKER_COUNT];
byte pending_handover; /* As a set: the target that the first leader has proposed. */

/* The logs lack the oldest record, which is committed everywhere. Only the log start decides whether it is served. */
byte log[BROKER_COUNT];
byte raised_starts;           /* The brokers whose log start is above the oldest record. */
byte committed[BROKER_COUNT]; /* The entries below each broker's high watermark. */
byte acknowledged;
bool is_deletion_shown;

/* What ends at the next tick. */
byte controller_leases;
byte responses[BROKER_COUNT]; /* By leader: the followers that have responded. */
byte departure_waits;         /* The brokers that have seen a member leave the ISR. */
byte prefix_waits;            /* The brokers that have applied the deleted prefix. */

/* One Fetch at the end of the log of a follower. */
byte reader = NO_BROKER;
byte expected; /* What was acknowledged when it arrived. */
bool has_later_lease;
bool is_confirmed;
byte confirmed_entries;

hidden byte i, voters;

#define IS_LEADER(broker) (image[broker].leader == (broker))
#define OWN_LEADER image[self].leader
#define FOLLOWS(follower, broker) \
    (IS_LEADER(broker) && image[follower].leader == (broker) && image[follower].epoch == image[broker].epoch)
#define IS_FOLLOWING (OWN_LEADER != NO_BROKER && OWN_LEADER != self && FOLLOWS(self, OWN_LEADER % BROKER_COUNT))
#define FOLLOWERS(broker) (FOLLOWS(0, broker) | FOLLOWS(1, broker) << 1 | FOLLOWS(2, broker) << 2)
#define HOLDERS(entries) (CONTAINS(log[0], entries) | CONTAINS(log[1], entries) << 1 | CONTAINS(log[2], entries) << 2)

/* ReplicaSet.isConfirmedBy. */
#define REQUIRED_REPLICAS(broker) (image[broker].epoch == 0 -> pending_handover : 0)
#define IS_QUORUM(broker, replicas) \
    (SIZE((replicas) & image[broker].isr) >= K && CONTAINS(replicas, REQUIRED_REPLICAS(broker)))

#if defined(NO_LEASE_QUORUM)
#define HAS_FOLLOWER_LEASE(broker) true
#elif defined(NO_LEASE_TARGET)
#define HAS_FOLLOWER_LEASE(broker) (SIZE((responses[broker] | BIT(broker)) & image[broker].isr) >= K)
#else
#define HAS_FOLLOWER_LEASE(broker) IS_QUORUM(broker, responses[broker] | BIT(broker))
#endif

#ifdef NO_PREFIX_READ_CHECK
#define LACKS_PREFIX(broker) false
#else
#define LACKS_PREFIX(broker) (image[broker].has_deleted_prefix && !HAS(raised_starts, broker))
#endif
#ifdef NO_MEMBER_READ_CHECK
#define IS_READ_MEMBER(broker) true
#else
#define IS_READ_MEMBER(broker) HAS(image[broker].isr, broker)
#endif
#define SERVES_AS_FOLLOWER(broker) (!IS_LEADER(broker) && image[broker].leader != NO_BROKER && \
    IS_READ_MEMBER(broker) && HAS(controller_leases, broker) && !LACKS_PREFIX(broker))
#define SERVES_READS(broker) (SERVES_AS_FOLLOWER(broker) || \
    IS_LEADER(broker) && (HAS(controller_leases, broker) || HAS_FOLLOWER_LEASE(broker)))

/* LogStartTracker.computeCommitTimeMs. */
#ifdef NO_MEMBER_START_WAIT
#define IS_START_REPLICATED (SIZE(raised_starts & image[self].isr) >= K)
#else
#define IS_START_REPLICATED CONTAINS(raised_starts, image[self].isr)
#endif
#ifdef NO_DEPARTURE_WAIT
#define HAS_STALE_READERS false
#else
#define HAS_STALE_READERS HAS(departure_waits, self)
#endif
#ifdef NO_PREFIX_WAIT
#define IS_PREFIX_COMMITTED image[self].has_deleted_prefix
#else
#define IS_PREFIX_COMMITTED (image[self].has_deleted_prefix && !HAS(prefix_waits, self))
#endif

/* Follower.isCurrentAt. */
#if defined(NO_LAGGING_MEMBER_CHECK)
#define IS_READER_CURRENT (has_later_lease && committed[reader] == log[reader])
#elif defined(NO_CONFIRMED_OFFSET_WAIT)
#define IS_READER_CURRENT is_confirmed
#else
#define IS_READER_CURRENT (is_confirmed && CONTAINS(committed[reader], confirmed_entries))
#endif

#define IS_MARKER_COMMITTED(broker) CONTAINS(committed[broker], MARKER(image[broker].epoch))

inline apply_image() {
    if
    :: metadata.epoch != image[self].epoch || metadata.leader != OWN_LEADER ->
        responses[self] = 0;
        if
        :: reader == self -> is_confirmed = false; confirmed_entries = 0
        :: else
        fi
    :: else
    fi;
#ifdef DELETIONS
    departure_waits = departure_waits | (metadata.isr != image[self].isr -> BIT(self) : 0);
    if
    :: metadata.leader == self && metadata.has_deleted_prefix && !(IS_LEADER(self) && image[self].has_deleted_prefix) ->
        raised_starts = raised_starts | BIT(self);
        prefix_waits = prefix_waits | BIT(self)
    :: else
    fi;
#endif
    image[self].epoch = metadata.epoch;
    image[self].leader = metadata.leader;
    image[self].isr = metadata.isr;
    image[self].has_deleted_prefix = metadata.has_deleted_prefix;
    log[self] = log[self] | (IS_LEADER(self) -> MARKER(metadata.epoch) : 0)
}

proctype Broker(byte self) {
end:
    do
    /* An image, alone or with the response to a heartbeat. */
    :: d_step { apply_image() }
    :: d_step {
        apply_image();
        controller_leases = controller_leases | BIT(self);
#ifdef NO_LAGGING_MEMBER_CHECK
        has_later_lease = has_later_lease || reader == self
#endif
    }

#ifdef DELETIONS
    /* The stream carries a response and the log start. */
    :: d_step { IS_FOLLOWING -> responses[OWN_LEADER] = responses[OWN_LEADER] | BIT(self) }
    :: d_step { IS_FOLLOWING && HAS(raised_starts, OWN_LEADER) -> raised_starts = raised_starts | BIT(self) }

    /* The leader, possibly deposed, deletes by retention and shows its log start. */
    :: d_step { IS_LEADER(self) -> raised_starts = raised_starts | BIT(self) }
    :: d_step {
        IS_LEADER(self) && HAS(raised_starts, self) &&
            (IS_START_REPLICATED && !HAS_STALE_READERS || IS_PREFIX_COMMITTED) ->
        is_deletion_shown = true
    }
#else
    /* The stream carries one entry and the high watermark. */
    :: d_step {
        IS_FOLLOWING ->
        log[self] = log[self] & log[OWN_LEADER];
        log[self] = log[self] | LOWEST(log[OWN_LEADER] & ~log[self]);
        committed[self] = committed[self] | committed[OWN_LEADER] & log[self]
    }

    /* The leader, possibly deposed, appends and commits. */
    :: d_step { IS_LEADER(self) -> log[self] = log[self] | RECORD(image[self].epoch) }
    :: d_step {
        IS_LEADER(self) && IS_QUORUM(self, FOLLOWERS(self) & HOLDERS(log[self])) ->
        committed[self] = log[self];
        acknowledged = acknowledged | log[self] & ALL_RECORDS
    }

    /* A Fetch arrives at this follower, and its leader confirms its own high watermark afterwards. */
    :: d_step { reader == NO_BROKER && SERVES_AS_FOLLOWER(self) -> reader = self; expected = acknowledged }
    :: d_step {
        reader == self && !is_confirmed && IS_FOLLOWING && IS_MARKER_COMMITTED(OWN_LEADER) &&
            IS_QUORUM(OWN_LEADER, FOLLOWERS(OWN_LEADER)) ->
        is_confirmed = true;
        confirmed_entries = committed[OWN_LEADER]
    }
#endif

    /*
     * The controller removes this follower, elects it by its position, or completes a handover to it. Brokers 1 and 2
     * are symmetric, so broker 2 never leads.
     */
    :: d_step {
        metadata.leader != NO_BROKER && metadata.leader != self && metadata.isr == ALL_BROKERS ->
        metadata.isr = ALL_BROKERS & ~BIT(self)
    }
    :: d_step {
        self != 2 && metadata.leader == NO_BROKER && OWN_LEADER == NO_BROKER && HAS(metadata.isr, self) ->
        voters = 0;
        FOR_EACH_BROKER(i) { voters = voters | (image[i].leader == NO_BROKER && log[i] <= log[self] -> BIT(i) : 0) }
        if
        :: SIZE(ALL_BROKERS & ~(voters & metadata.isr)) < K -> metadata.leader = self; metadata.epoch = 1
        :: else
        fi
    }
    :: d_step {
        IS_LEADER(0) && image[0].epoch == 0 && pending_handover == 0 && self == 1 && CONTAINS(log[self], committed[0]) ->
        pending_handover = BIT(self)
    }
    :: d_step {
        metadata.epoch == 0 && metadata.leader == 0 && HAS(pending_handover & metadata.isr, self) ->
        metadata.leader = self;
        metadata.epoch = 1
    }
    od
}

init {
    byte broker;
    atomic {
        metadata.isr = ALL_BROKERS;
        controller_leases = ALL_BROKERS;
        FOR_EACH_BROKER(broker) {
            image[broker].isr = ALL_BROKERS;
            log[broker] = MARKER(0);
            committed[broker] = MARKER(0);
            run Broker(broker)
        }
    }
end:
    do
    :: d_step { metadata.epoch == 0 -> metadata.leader = NO_BROKER }
#ifdef DELETIONS
    :: d_step { metadata.leader != NO_BROKER -> metadata.has_deleted_prefix = true }

    /* A tick. */
    :: d_step {
        controller_leases = 0;
        departure_waits = 0;
        prefix_waits = 0;
        FOR_EACH_BROKER(i) { responses[i] = 0 }
        skip
    }

    /* P2: once a leader has shown the deletion, no broker serves the record. */
    :: d_step { is_deletion_shown -> FOR_EACH_BROKER(i) { assert(!SERVES_READS(i) || HAS(raised_starts, i)) } skip }
#else
    /* A follower's end of the log covers what was acknowledged before the request. */
    :: d_step {
        reader != NO_BROKER && SERVES_AS_FOLLOWER(reader) && IS_READER_CURRENT ->
        assert(CONTAINS(committed[reader], expected))
    }
#endif
    od
}
