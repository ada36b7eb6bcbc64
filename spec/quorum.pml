/*
 * Why a controller on an old disk loses no decision that has taken effect (WitnessTracker, RedundantIndex,
 * ImagePublisher, BrokerConfirmation).
 *
 * A log is a sequence of versions. Each entry has its term and the set of registered brokers, which any entry may
 * replace. A deposed leader keeps its uncommitted entries. After each step, the model restarts all nodes: one controller
 * stays down, another has its backup or an empty disk, and any subset of the brokers reports.
 */

#ifndef BROKER_COUNT
#define BROKER_COUNT 3
#endif
#ifndef MAX_VERSION
#define MAX_VERSION 2
#endif
#ifndef MAX_TERM
#define MAX_TERM 1
#endif
#ifndef MAX_BROKER_CHANGES
#define MAX_BROKER_CHANGES 1
#endif
#define ALL_BROKERS ((1 << BROKER_COUNT) - 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define HAS(set, id) (((set) >> (id)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

/* Logs 0 to 2 are the controllers'. BACKUP is an earlier copy of controller 0, which stands for any of them. */
#define BACKUP 3
#define ENTRY(log, version) entries[(log) * (MAX_VERSION + 1) + (version)]
#define TERM(log, version) (ENTRY(log, version) >> 5)
#define REGISTERED(log, version) (ENTRY(log, version) & 31)
#define IS_AT_LEAST(a, b) (last_term[a] > last_term[b] || (last_term[a] == last_term[b] && length[a] >= length[b]))

/* Whether `log` has the leader's entry. Entries beyond a log's end are 0. */
#define MATCHES(log, version) (ENTRY(log, version) == ENTRY(leader, version))

byte entries[4 * (MAX_VERSION + 1)];
byte length[4];
byte last_term[4]; /* Includes the entry without a version that starts each term. */
byte term = 1, leader, committed;
byte broker_change_count;
byte received[BROKER_COUNT], durable[BROKER_COUNT];
byte witnessed;    /* The leader's value. A successor may start from a lower one. */
byte effective;    /* The highest version that a broker may have applied or a client was told of. */

hidden byte id, version, holders, required, reporters, longest, is_open, has_majorities;

#ifdef NO_DURABLE_WITNESS
#define REPORTED(id) received[id]
#else
#define REPORTED(id) durable[id]
#endif

#ifdef NO_FORMER_BROKERS
#define REQUIRED_BROKERS REGISTERED(leader, committed)
#else
#define REQUIRED_BROKERS REGISTERED(leader, witnessed)
#endif

#ifdef NO_REGISTERED_BROKER
#define CAN_WITNESS(set) true
#else
#define CAN_WITNESS(set) ((set) != 0)
#endif

#ifdef NO_WITNESS_TERM
#define IS_WITNESS(log) MATCHES(log, witnessed + 1)
#else
#define IS_WITNESS(log) (MATCHES(log, witnessed + 1) && last_term[log] == term)
#endif

#ifdef NO_STAMP_CHECK
#define CONTAINS_STAMP(log, version) ((version) <= length[log])
#else
#define CONTAINS_STAMP(log, version) MATCHES(log, version)
#endif

/* No proof of a commit reaches beyond this, so a gate that knows less only asks for more sets. */
#define IS_PROVEN(log, version) ((version) <= committed && MATCHES(log, version))

inline advance_witnessed() {
    holders = 0;
    for (id : 0 .. BROKER_COUNT - 1) {
        holders = holders | (REPORTED(id) > witnessed -> 1 << id : 0)
    }
    required = REQUIRED_BROKERS;
    if
#ifdef NO_WITNESS_WAIT
    :: true -> witnessed++
#else
    :: IS_WITNESS(0) && IS_WITNESS(1) && IS_WITNESS(2) -> witnessed++
    :: else ->
        if
        :: CAN_WITNESS(required) && 2 * COUNT(holders & required) >= COUNT(required) -> witnessed++
        :: else -> skip
        fi
#endif
    fi;
    effective = MAX(effective, witnessed)
}

/* The gate of the controllers that respond, of which `longest` has the highest position. */
inline evaluate_gate() {
    is_open = true;
    has_majorities = true;
    for (version : 0 .. length[longest]) {
        required = REGISTERED(longest, version);
        if
#ifdef NO_UNCOMMITTED_SETS
        :: version == length[longest] ->
#else
        :: version == length[longest] || !IS_PROVEN(longest, version + 1) ->
#endif
            has_majorities = has_majorities && 2 * COUNT(reporters & required) > COUNT(required);
#if defined(NO_STRICT_MAJORITY)
            is_open = is_open && required != 0 && 2 * COUNT(reporters & required) >= COUNT(required)
#elif defined(NO_PARTIAL_START)
            is_open = false
#else
            is_open = is_open && (required == 0 -> reporters != 0 : 2 * COUNT(reporters & required) > COUNT(required))
#endif
        :: else -> skip
        fi
    }
    for (id : 0 .. BROKER_COUNT - 1) {
        is_open = is_open && (!HAS(reporters, id) || CONTAINS_STAMP(longest, durable[id]))
    }
}

inline check_restarts() {
    for (reporters : 0 .. ALL_BROKERS) {
        /* Controller 2 is down, and controller 0 has its backup. */
        longest = (IS_AT_LEAST(BACKUP, 1) -> BACKUP : 1);
        evaluate_gate();
        assert(!is_open || MATCHES(longest, effective));

        /* Controllers 0 and 2 have empty disks. */
        longest = 1;
        evaluate_gate();
        assert(!is_open || MATCHES(longest, effective));

        /* With intact disks, the cluster starts without controller 2 and a minority of the brokers. */
        longest = (IS_AT_LEAST(0, 1) -> 0 : 1);
        evaluate_gate();
        assert(is_open || !has_majorities)
    }
}

inline copy_log(source, target, last_version, end_term) {
    for (version : 0 .. MAX_VERSION) {
        ENTRY(target, version) = (version <= last_version -> ENTRY(source, version) : 0)
    }
    length[target] = last_version;
    last_term[target] = end_term
}

active proctype Cluster() {
    byte choice;
    atomic {
        select(leader : 0 .. 2);
        select(choice : 0 .. BROKER_COUNT);
        d_step {
            for (id : 0 .. BACKUP) {
                ENTRY(id, 0) = 1 << 5 | (1 << choice) - 1;
                last_term[id] = 1
            }
            choice = 0
        }
    }
end:
    do
    :: atomic {
        if
        :: length[leader] < MAX_VERSION ->
            choice = REGISTERED(leader, length[leader]);
            if
            :: broker_change_count < MAX_BROKER_CHANGES ->
                broker_change_count++;
                select(choice : 0 .. ALL_BROKERS)
            :: skip
            fi;
            length[leader]++;
            ENTRY(leader, length[leader]) = term << 5 | choice
        :: select(choice : 0 .. 2); /* A follower receives the leader's log, which commits it. */
            if
            :: d_step { choice != leader -> copy_log(leader, choice, length[leader], term); committed = length[leader] }
            :: d_step { /* It receives the first entry, but not yet the start of the leader's term. */
                length[leader] > 0 && TERM(leader, 1) < term && !MATCHES(choice, 1) ->
                copy_log(leader, choice, 1, TERM(leader, 1))
            }
            :: else -> skip
            fi
        :: term < MAX_TERM ->
            select(choice : 0 .. 2);
            if
            :: IS_AT_LEAST(choice, (choice + 1) % 3) || IS_AT_LEAST(choice, (choice + 2) % 3) ->
                term++;
                leader = choice;
                last_term[leader] = term
            :: else -> skip
            fi
        :: d_step { copy_log(0, BACKUP, length[0], last_term[0]) }
        :: select(choice : 0 .. BROKER_COUNT - 1);
#ifdef NO_DURABLE_WITNESS
            if
            :: received[choice] = committed
            :: durable[choice] = received[choice]
            fi
#else
            durable[choice] = committed
#endif
        :: d_step { witnessed < committed -> advance_witnessed() }
        :: witnessed > 0 -> witnessed-- /* A failover. */
        fi;
        choice = 0;
        d_step { check_restarts(); skip }
    }
    od
}
