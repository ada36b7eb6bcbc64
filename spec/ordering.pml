/*
 * The order of conflicting admin requests (ChangeHistory, AdminRequestFilter, ResourceVersions, ArrivalBarrier).
 *
 * Each request has its own connection, which stays open after a timeout, and all change one resource. A broker's time
 * is the number of changes that it has received. The network between a client and its broker has no delay.
 */

#ifndef REQUEST_COUNT
#define REQUEST_COUNT 3
#endif
#define BROKER_COUNT 2
#define MASK(request) (1 << (request))

mtype = { unsent, in_socket, in_broker, in_transit, applied, completed };

/* The requests. */
mtype stage[REQUEST_COUNT] = unsent;
byte broker_of[REQUEST_COUNT];
byte arrival[REQUEST_COUNT];       /* The lower bound, in the broker's time. */
byte known_version[REQUEST_COUNT]; /* In transit: what the broker has compared. Applied: the change's version. */

/* The brokers. */
byte received[BROKER_COUNT];
byte polled[BROKER_COUNT]; /* The time of the last poll that left no request in a socket. */

/* The controller. */
byte version;

/* For the assertions, as sets of requests. */
byte timed_out, acknowledged, changes;
byte timed_out_before[REQUEST_COUNT], acknowledged_before[REQUEST_COUNT];
byte superseded; /* These timed out before the send of an applied request. */
byte unread[BROKER_COUNT];

#ifdef NO_POLL_BARRIER
#define REPORTED(broker) received[broker]
#else
#define REPORTED(broker) polled[broker]
#endif

active [REQUEST_COUNT] proctype request() {
    byte id = _pid;
    atomic {
        if
        :: broker_of[id] = 0
        :: broker_of[id] = 1
        fi;
        timed_out_before[id] = timed_out;
        acknowledged_before[id] = acknowledged;
        unread[broker_of[id]] = unread[broker_of[id]] | MASK(id);
        stage[id] = in_socket
    }
end:
    do
    :: d_step { stage[id] != completed && !(timed_out & MASK(id)) -> timed_out = timed_out | MASK(id) }
    :: d_step {
        stage[id] == in_socket ->
#ifdef NO_ARRIVAL_BOUND
        arrival[id] = received[broker_of[id]];
#else
        arrival[id] = polled[broker_of[id]];
#endif
        unread[broker_of[id]] = unread[broker_of[id]] & ~MASK(id);
        stage[id] = in_broker
    }
    :: d_step {
        stage[id] == in_broker ->
        if
        :: received[broker_of[id]] > arrival[id] ->
            /* Only a concurrent change rejects a request. */
            assert(changes & ~acknowledged_before[id]);
            stage[id] = completed
        :: else ->
            known_version[id] = received[broker_of[id]];
            stage[id] = in_transit
        fi
    }
    :: d_step {
        stage[id] == in_transit ->
        if
#ifndef NO_VERSION_CHECK
        :: known_version[id] < version -> stage[id] = in_broker
#endif
        :: else ->
            assert(!(superseded & MASK(id)));
            superseded = superseded | timed_out_before[id];
            changes = changes | MASK(id);
            version++;
            known_version[id] = version;
            stage[id] = applied
        fi
    }
    :: d_step {
        stage[id] == applied && REPORTED(0) >= known_version[id] && REPORTED(1) >= known_version[id] ->
        acknowledged = acknowledged | MASK(id);
        stage[id] = completed
    }
    od
}

active [BROKER_COUNT] proctype broker() {
    byte id = _pid - REQUEST_COUNT;
end:
    do
    :: d_step { received[id] < version -> received[id]++ }
    :: d_step { unread[id] == 0 && polled[id] < received[id] -> polled[id] = received[id] }
    od
}
