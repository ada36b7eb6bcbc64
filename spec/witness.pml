/*
 * How an old copy of a data directory gets a new ID (BrokerRegistrar, BrokerRegistrations, BrokerControl).
 *
 * It checks what partition.pml assumes: a copy that is below the persisted witness of its ID never serves under that
 * ID. Registration requests are delayed, duplicated and lost, and a controller failover loses the unpersisted witness.
 */

#ifndef MAX_SEQUENCE
#define MAX_SEQUENCE 2
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 2
#endif
#define ID_COUNT (MAX_RESTARTS + 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

typedef Directory { byte id; byte sequence }
typedef Request { bool sent; byte incarnation; byte previous_epoch; byte id; byte sequence }

/* The broker. */
Directory disk, backup;
bool serving = true;
byte incarnation, last_id, restart_count;
bool below_witness; /* For the assertion: the disk was restored to below the witness of its current ID. */

Request request[2]; /* The two most recent ones. */

/* The controller. */
byte witness[ID_COUNT];
byte highest_witness[ID_COUNT]; /* For the assertion. */
byte reported_sequence; /* From the heartbeats of the registered incarnation; not in the metadata log. */
byte broker_epoch, registered_incarnation, registered_id;

#define KNOWN_WITNESS(key) (key == registered_id -> MAX(witness[key], reported_sequence) : witness[key])

inline restart() {
    restart_count++;
    incarnation++;
    serving = false
}

inline persist_witness() {
    witness[registered_id] = KNOWN_WITNESS(registered_id);
    highest_witness[registered_id] = MAX(highest_witness[registered_id], witness[registered_id])
}

inline register_broker(message) {
    persist_witness();
#ifdef NO_RETIRED_WITNESS
    witness[registered_id] = (message.id == registered_id -> witness[registered_id] : 0);
#endif
    broker_epoch++;
    registered_incarnation = message.incarnation;
    registered_id = message.id;
    witness[message.id] = MAX(witness[message.id], message.sequence);
    reported_sequence = 0;
    persist_witness()
}

#ifdef NO_WITNESS_CHECK
#define IS_ROLLED_BACK(message) false
#else
#define IS_ROLLED_BACK(message) (message.sequence < KNOWN_WITNESS(message.id))
#endif
#define IS_NEW(message) \
    (message.sent && message.incarnation != registered_incarnation && message.previous_epoch == broker_epoch)

active proctype Broker() {
end:
    do
#ifdef NO_WRITE_BARRIER
    :: d_step { disk.sequence < MAX_SEQUENCE -> disk.sequence++ }
#else
    :: d_step { serving && disk.sequence < MAX_SEQUENCE -> disk.sequence++ }
#endif
    :: d_step { serving -> backup.id = disk.id; backup.sequence = disk.sequence }
    :: d_step { restart_count < MAX_RESTARTS -> restart() }
    :: d_step {
        restart_count < MAX_RESTARTS ->
        restart();
        disk.id = backup.id;
        disk.sequence = backup.sequence;
        below_witness = backup.sequence < highest_witness[backup.id]
    }

    :: d_step {
        !serving ->
        request[1].sent = request[0].sent;
        request[1].incarnation = request[0].incarnation;
        request[1].previous_epoch = request[0].previous_epoch;
        request[1].id = request[0].id;
        request[1].sequence = request[0].sequence;
        request[0].sent = true;
        request[0].incarnation = incarnation;
        request[0].previous_epoch = broker_epoch;
        request[0].id = disk.id;
        request[0].sequence = disk.sequence
    }

    /* The response DIRECTORY_ROLLED_BACK. */
    :: d_step {
        !serving && IS_NEW(request[0]) && request[0].incarnation == incarnation && request[0].id == disk.id &&
            IS_ROLLED_BACK(request[0]) && last_id + 1 < ID_COUNT ->
        last_id++;
        disk.id = last_id;
        below_witness = false;
#ifndef NO_NEW_INCARNATION_ID
        incarnation++
#endif
    }

    /* A successful response. */
    :: d_step {
        !serving && registered_incarnation == incarnation ->
        serving = true;
        assert(!below_witness && registered_id == disk.id)
    }
    od
}

active proctype Controller() {
end:
    do
    :: d_step { IS_NEW(request[0]) && !IS_ROLLED_BACK(request[0]) -> register_broker(request[0]) }
    :: d_step { IS_NEW(request[1]) && !IS_ROLLED_BACK(request[1]) -> register_broker(request[1]) }
    :: d_step { serving && registered_incarnation == incarnation -> reported_sequence = disk.sequence }
    :: d_step { persist_witness() }
    :: reported_sequence = 0 /* A failover. */
    od
}
