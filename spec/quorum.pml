/*
 * Why a controller on an old disk loses no decision that has taken effect (WitnessTracker, ImagePublisher,
 * BrokerConfirmation).
 *
 * Raft is one sequence of versions here, of which each controller stores a prefix. Any entry may replace the set of
 * registered brokers. After each step, the model restarts all nodes: one controller stays down, another has its backup
 * or an empty disk, and any subset of the brokers reports.
 */

#ifndef BROKER_COUNT
#define BROKER_COUNT 4
#endif
#ifndef MAX_VERSION
#define MAX_VERSION 3
#endif
#ifndef MAX_BROKER_CHANGES
#define MAX_BROKER_CHANGES 1
#endif
#define ALL_BROKERS ((1 << BROKER_COUNT) - 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define HAS(set, id) (((set) >> (id)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

byte committed;
byte stored[3];                   /* The last version of each controller's log. */
byte backup;                      /* That of an earlier copy of controller 0, which stands for any of them. */
byte registered[MAX_VERSION + 1]; /* The set of brokers at each version. */
byte broker_change_count;
byte received[BROKER_COUNT], durable[BROKER_COUNT];
byte witnessed;                   /* The leader's value. A successor may start from a lower one. */
byte effective;                   /* The highest version that a broker may have applied or a client was told of. */

hidden byte id, holders, required, reporters, longest, is_open;

#ifdef NO_DURABLE_WITNESS
#define REPORTED(id) received[id]
#else
#define REPORTED(id) durable[id]
#endif

#ifdef NO_FORMER_BROKERS
#define REQUIRED_BROKERS registered[committed]
#else
#define REQUIRED_BROKERS registered[witnessed]
#endif

#ifdef NO_REGISTERED_BROKER
#define CAN_WITNESS(set) true
#else
#define CAN_WITNESS(set) ((set) != 0)
#endif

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
    :: stored[0] > witnessed && stored[1] > witnessed && stored[2] > witnessed -> witnessed++
    :: else ->
        if
        :: CAN_WITNESS(required) && 2 * COUNT(holders & required) >= COUNT(required) -> witnessed++
        :: else -> skip
        fi
#endif
    fi;
    effective = MAX(effective, witnessed)
}

/* The gate of the controllers that respond, whose longest log ends at `longest`. */
inline evaluate_gate() {
    required = registered[longest];
#if defined(NO_STRICT_MAJORITY)
    is_open = required != 0 && 2 * COUNT(reporters & required) >= COUNT(required);
#elif defined(NO_PARTIAL_START)
    is_open = false;
#else
    is_open = (required == 0 && reporters != 0) || 2 * COUNT(reporters & required) > COUNT(required);
#endif
    for (id : 0 .. BROKER_COUNT - 1) {
        is_open = is_open && !(HAS(reporters, id) && durable[id] > longest)
    }
}

inline check_restarts() {
    for (reporters : 0 .. ALL_BROKERS) {
        /* Controller 2 is down, and controller 0 has its backup. */
        longest = MAX(backup, stored[1]);
        evaluate_gate();
        assert(!is_open || longest >= effective);

        /* Controllers 0 and 2 have empty disks. */
        longest = stored[1];
        evaluate_gate();
        assert(!is_open || longest >= effective);

        /* With intact disks, the cluster starts without controller 2 and a minority of the brokers. */
        longest = MAX(stored[0], stored[1]);
        evaluate_gate();
        assert(is_open || 2 * COUNT(reporters & registered[committed]) <= COUNT(registered[committed]))
    }
}

inline commit_entry(first, second) {
    committed++;
    registered[committed] = registered[committed - 1];
    stored[first] = committed;
    stored[second] = committed
}

active proctype Cluster() {
    byte choice;
    select(choice : 0 .. BROKER_COUNT);
    registered[0] = (1 << choice) - 1;
    choice = 0;
end:
    do
    :: atomic {
        if
        :: committed < MAX_VERSION ->
            if
            :: commit_entry(0, 1)
            :: commit_entry(0, 2)
            :: commit_entry(1, 2)
            fi;
            if
            :: broker_change_count < MAX_BROKER_CHANGES ->
                broker_change_count++;
                select(choice : 0 .. ALL_BROKERS);
                registered[committed] = choice
            :: skip
            fi
        :: select(choice : 0 .. 2); stored[choice] = committed
        :: backup = stored[0]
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
