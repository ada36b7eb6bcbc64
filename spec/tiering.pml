/*
 * Tiered storage: uploads, remote heads, eviction and garbage collection.
 * journal/decisions/tiered-storage-model.md states the rules and explains each counterexample.
 *
 * It assumes what other models check: an ordinary election keeps every commit (partition.pml), a follower keeps exactly
 * the prefix that it shares with its leader (reconciliation.pml), and every leader applies the deleted prefixes of the
 * metadata (deletion.pml).
 *
 * Bit i of a record set is the i-th record that any leader appended. Logs that share a record share all earlier ones,
 * so a & b is their common prefix, and the size of a prefix is its end offset.
 */

#ifndef BROKER_COUNT
#define BROKER_COUNT 2
#endif
/* The copies that a commit needs. With one spare replica, a follower can lack committed records. */
#define K (BROKER_COUNT - 1)
#ifndef MAX_LEADERS
#define MAX_LEADERS 2
#endif
#ifndef MAX_RECORDS
#define MAX_RECORDS 2
#endif
#ifndef MAX_OBJECTS
#define MAX_OBJECTS 2
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 0
#endif
#if MAX_RECORDS > 3
#error "PREFIX supports MAX_RECORDS <= 3"
#endif

#include "logs.h"

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define PREFIX(records, end_offset) \
    ((end_offset) == 0 -> 0 : ((end_offset) == 1 -> LOWEST(records) : \
    ((end_offset) == 2 && (records) == 7 -> 3 : (records))))
#define ALL_BROKERS (BIT(BROKER_COUNT) - 1)
#define NO_OBJECT 0
#define FOR_EACH_OBJECT(index) for (index : 1 .. MAX_OBJECTS)

typedef Object {
    byte history;     /* The uploader's log up to the object's end. */
    byte base_offset;
    byte previous;    /* The manifest entry for lower offsets. Its valid end is base_offset. */
    byte expired;     /* The log start that a head of this object carries. */
    byte epoch        /* The uploader's. */
}

typedef Head {
    byte object;
    byte history /* Up to the valid end, which a rollback lowers. */
}

typedef Disk {
    byte log;     /* With the records that are expired, absent or evicted. */
    byte expired; /* The records below the log start. */
    byte held;
    byte absent;  /* Skipped records. A replica without any counts as complete. */
    Head head
}

/* The store. A request that was sent can be applied at any later time, repeatedly or never. */
Object objects[MAX_OBJECTS + 1];
byte object_count; /* A PUT was sent for each of these. */
byte delete_requests, stored_objects;
bool has_tombstone; /* Of the deleted topic. */

/* The replicas. */
Disk disk[BROKER_COUNT];
Head memory_head[BROKER_COUNT];
byte replica_epoch[BROKER_COUNT];
byte upload[BROKER_COUNT];
byte joined[BROKER_COUNT]; /* Of a leader, also a deposed one: the replicas that have had its history. 0 for others. */
byte following;
byte committed; /* In any history. A leader may know of a commit at once. */

/* The metadata. Epochs continue through a recreation here, and KEY_EPOCH restarts them. */
byte leader, epoch;
byte forced_epoch, recreation_epoch;
byte deleted; /* PartitionInfo.deletedPrefixes. */
bool has_deletion_record; /* RemoteTopicDeletion. */

/* For the assertions, the bounds and the removed rules. */
byte current_commits; /* What an ordinary election keeps. */
byte acknowledged;
byte permitted;       /* The records that a request or retention may delete. */
byte resurrected;     /* The records that an old disk has, after its replica had discarded them. */
byte record_count, restart_count, disk_fault_count;
byte backup_owner = BROKER_COUNT;
Disk backup;
bool is_collection_due = true;
byte sweep_count, sweeper_epoch;

hidden byte i, j, records, copies, served, available, cursor, low_offset, high_offset, candidates;

#define IS_LEADING(broker) (joined[broker] != 0)
#define FOLLOWS(broker, source) \
    (HAS(following, broker) && IS_LEADING(source) && replica_epoch[broker] == replica_epoch[source])
#define IS_CURRENT_LEADER(broker) (IS_LEADING(broker) && replica_epoch[broker] == epoch)
#define CAN_RESTART (restart_count < MAX_RESTARTS)
#define IS_DELETED_TOPIC(leader_epoch) ((leader_epoch) < recreation_epoch)
#define IS_SAME_TOPIC(a, b) (IS_DELETED_TOPIC(a) == IS_DELETED_TOPIC(b))
#define KEY_EPOCH(leader_epoch) (IS_DELETED_TOPIC(leader_epoch) -> (leader_epoch) : (leader_epoch) - recreation_epoch)
#define END_OFFSET(object) SIZE(objects[object].history)

#ifdef NO_TOPIC_ID
#define IS_LISTED(object, leader_epoch) true
#else
#define IS_LISTED(object, leader_epoch) IS_SAME_TOPIC(objects[object].epoch, leader_epoch)
#endif

#ifdef NO_UNIQUE_KEY
#define IS_SAME_KEY(a, b) (objects[a].base_offset == objects[b].base_offset && END_OFFSET(a) == END_OFFSET(b))
#else
#define IS_SAME_KEY(a, b) (a == b)
#endif

inline copy_head(target, source) {
    target.object = source.object;
    target.history = source.history
}

inline copy_disk(target, source) {
    target.log = source.log;
    target.expired = source.expired;
    target.held = source.held;
    target.absent = source.absent;
    copy_head(target.head, source.head)
}

inline clear_log(target) {
    target.log = 0;
    target.expired = 0;
    target.held = 0;
    target.absent = 0
}

inline clear_head(target) {
    target.object = NO_OBJECT;
    target.history = 0
}

inline raise_log_start(prefix) {
    disk[self].expired = disk[self].expired | (prefix) & disk[self].log;
    disk[self].held = disk[self].held & ~disk[self].expired;
    disk[self].absent = disk[self].absent & ~disk[self].expired
}

/* Uploads and heads */

#ifdef NO_COMMITTED_UPLOAD
#define UPLOAD_HISTORY disk[self].log
#else
#define UPLOAD_HISTORY (disk[self].log & committed)
#endif
#define UPLOAD_RECORDS (UPLOAD_HISTORY & ~memory_head[self].history & ~disk[self].expired)

/* It may replace a shorter upload that has timed out. A retry repeats the PUT, which the store does by itself here. */
inline start_upload() {
    object_count++;
    upload[self] = object_count;
    objects[object_count].history = UPLOAD_HISTORY;
    objects[object_count].base_offset = SIZE(memory_head[self].history | disk[self].expired);
    objects[object_count].previous = memory_head[self].object;
    objects[object_count].epoch = replica_epoch[self];
    records = disk[self].expired;
#ifdef NO_UPLOADER_START
    /* The committed log start instead. */
    FOR_EACH_BROKER(i) { records = records & (FOLLOWS(i, self) -> disk[i].expired : records) }
#endif
    objects[object_count].expired = records
}

#if defined(NO_HEAD_HISTORY_CHECK)
#define IS_IN_LOG(history) (SIZE(history) <= SIZE(disk[self].log))
#elif defined(NO_HEAD_END_CHECK)
#define IS_IN_LOG(history) (CONTAINS(disk[self].log, history) || CONTAINS(history, disk[self].log))
#else
#define IS_IN_LOG(history) CONTAINS(disk[self].log, history)
#endif
#ifdef NO_HIGHER_HEAD_CHECK
#define IS_HIGHER(records) (records != 0 && records != memory_head[self].history)
#else
#define IS_HIGHER(records) (SIZE(records) > SIZE(memory_head[self].history))
#endif
#define CAN_ADOPT(records) (IS_HIGHER(records) && IS_IN_LOG(records))

#ifdef NO_UPLOAD_VERIFICATION
#define IS_VERIFIED(object) true
#else
#define IS_VERIFIED(object) HAS(stored_objects, object)
#endif

inline sync_head() {
    copy_head(disk[self].head, memory_head[self]);
    disk[self].absent = disk[self].absent & ~disk[self].head.history
}

inline adopt_head(new_object, new_history) {
    memory_head[self].object = new_object;
    memory_head[self].history = new_history;
#ifndef NO_HEAD_START
    raise_log_start(objects[new_object].expired);
#endif
#ifdef NO_DURABLE_COMPLETION
    disk[self].absent = disk[self].absent & ~new_history;
#endif
    if
    :: !CAN_RESTART -> sync_head() /* Without a crash, a late sync only delays other steps. */
    :: else
    fi
}

#ifdef NO_DURABLE_EVICTION
#define EVICTABLE_RECORDS (disk[self].held & memory_head[self].history)
#else
#define EVICTABLE_RECORDS (disk[self].held & disk[self].head.history)
#endif

/* Garbage collection */

#ifdef NO_REJOIN_WAIT
#define HAVE_ALL_JOINED(collector) true
#else
#define HAVE_ALL_JOINED(collector) (joined[collector] == ALL_BROKERS)
#endif
#ifdef NO_COLLECTOR_EPOCH
#define IS_OF_NO_LATER_EPOCH(object, collector) true
#else
#define IS_OF_NO_LATER_EPOCH(object, collector) \
    (KEY_EPOCH(objects[object].epoch) <= KEY_EPOCH(replica_epoch[collector]))
#endif

/* Sets `candidates` to the objects that a listing by the leader `collector` selects for deletion. */
inline list_garbage(collector) {
#ifdef NO_METADATA_START
    /* The committed log start instead. */
    records = disk[collector].expired;
    FOR_EACH_BROKER(i) { records = records & (FOLLOWS(i, collector) -> disk[i].expired : records) }
#else
    records = deleted;
#endif
    low_offset = SIZE(records & disk[collector].log);
    candidates = 0;
    FOR_EACH_OBJECT(i) {
        if
        :: HAS(stored_objects, i) && IS_LISTED(i, replica_epoch[collector]) && is_collection_due ->
            if
            /* DeletedPrefixes.findEndOffsetInLastEpoch, for the key's last epoch and end offset. */
            :: CONTAINS(records, objects[i].history) -> candidates = candidates | BIT(i)
#ifdef NO_END_OFFSET_CHECK
            :: objects[i].base_offset < low_offset -> candidates = candidates | BIT(i)
#endif
#ifdef NO_DELETION_BY_OFFSET
            /* The collector's manifest has no object beyond its head, and it is not uploading this one. */
            :: END_OFFSET(i) > SIZE(memory_head[collector].history) && i != upload[collector] &&
               objects[i].epoch <= replica_epoch[collector] -> candidates = candidates | BIT(i)
#endif
#ifndef NO_DISCARDED_COLLECTION
            /* An object of a discarded history. */
            :: END_OFFSET(i) <= low_offset && HAVE_ALL_JOINED(collector) && IS_OF_NO_LATER_EPOCH(i, collector) ->
                candidates = candidates | BIT(i)
#endif
            :: else
            fi
        :: else
        fi
    }
    skip
}

/* Sets `candidates` to the objects that a sweep for deleted topics selects. */
inline list_deleted_topics() {
    candidates = 0;
    FOR_EACH_OBJECT(i) {
#ifdef NO_TOPIC_TOMBSTONE
        /* Every topic that the sweeper's metadata image lacks. */
        candidates = candidates | (IS_SAME_TOPIC(objects[i].epoch, sweeper_epoch) -> 0 : BIT(i))
#else
        candidates = candidates | (has_tombstone && IS_LISTED(i, 0) && sweep_count < 2 -> BIT(i) : 0)
#endif
    }
    candidates = candidates & stored_objects
}

inline remove_key(object) {
    FOR_EACH_OBJECT(i) { stored_objects = stored_objects & ~(IS_SAME_KEY(i, object) -> BIT(i) : 0) }
    skip
}

/* Replication */

/* Commits the leader's first uncommitted record, if K replicas of its epoch have it. */
inline commit_next_record() {
    records = LOWEST(disk[self].log & ~(IS_CURRENT_LEADER(self) -> current_commits : committed));
    copies = 0;
    available = 0;
    FOR_EACH_BROKER(i) {
        if
        :: (i == self || FOLLOWS(i, self)) && (disk[i].log & records) != 0 ->
            copies++;
            available = available + ((disk[i].absent & records) == 0)
        :: else
        fi
    }
    if
    :: copies >= K ->
        committed = committed | records;
        if
        :: IS_CURRENT_LEADER(self) ->
            current_commits = current_commits | records;
            acknowledged = acknowledged | (available >= K -> records : 0)
        :: else
        fi
    :: else
    fi
}

inline elect_self() {
    epoch++;
    leader = self;
    replica_epoch[self] = epoch;
    joined[self] = BIT(self);
    following = following & ~BIT(self);
    is_collection_due = true;
    raise_log_start(deleted)
}

/* Without an earlier fork, all objects have one history. A log that differs from it has an uncommitted suffix. */
inline import_uploads() {
#ifndef NO_UPLOAD_IMPORT
    FOR_EACH_OBJECT(j) {
        if
        :: HAS(stored_objects, j) && !CONTAINS(disk[self].log, objects[j].history) ->
            disk[self].log = objects[j].history;
            disk[self].held = disk[self].held & disk[self].log;
            adopt_head(j, objects[j].history);
            sync_head()
        :: else
        fi
    }
#endif
    skip
}

inline join_leader(source) {
    sync_head(); /* The WAL orders the head before the truncation. */
    records = disk[self].log & disk[source].log;
    if
    :: !IS_SAME_TOPIC(replica_epoch[self], replica_epoch[source]) ->
        clear_log(disk[self]);
        clear_head(disk[self].head);
        upload[self] = NO_OBJECT
    :: else ->
        if
        :: !CONTAINS(records, disk[self].expired) ->
            clear_log(disk[self]);
#ifdef NO_HEAD_RESET
            disk[self].head.history = disk[self].head.history & records
#else
            clear_head(disk[self].head)
#endif
        :: else ->
            disk[self].log = records;
            disk[self].held = disk[self].held & records;
            disk[self].absent = disk[self].absent & records;
#ifndef NO_HEAD_ROLLBACK
            disk[self].head.history = disk[self].head.history & (forced_epoch > 0 -> records : 255);
            disk[self].head.object = (disk[self].head.history == 0 -> NO_OBJECT : disk[self].head.object)
#endif
        fi
    fi;
    copy_head(memory_head[self], disk[self].head);
    replica_epoch[self] = replica_epoch[source];
    joined[self] = 0;
    joined[source] = joined[source] | BIT(self);
    following = following | BIT(self)
}

inline restart_self() {
    restart_count++;
    copy_head(memory_head[self], disk[self].head);
    upload[self] = NO_OBJECT;
    joined[self] = 0;
    following = following & ~BIT(self)
}

/* Assertions */

/* Sets `served` to the records that `broker` reads from its log start, through its durable head and the footers. */
inline read_remote_records(broker) {
    served = 0;
    cursor = disk[broker].head.object;
    high_offset = MIN(SIZE(disk[broker].head.history), SIZE(disk[broker].log));
    do
    :: cursor != NO_OBJECT && HAS(stored_objects, cursor) ->
        low_offset = MAX(objects[cursor].base_offset, SIZE(disk[broker].expired));
        records = objects[cursor].history;
        served = served | PREFIX(records, high_offset) & ~PREFIX(records, low_offset);
        high_offset = MIN(high_offset, objects[cursor].base_offset);
        cursor = objects[cursor].previous
    :: else -> break
    od;
    skip
}

inline check_records() {
    available = 0;
    FOR_EACH_BROKER(j) {
        read_remote_records(j);
        assert(CONTAINS(disk[j].log, served)); /* No record of another history is served. */
        records = disk[j].log & ~(disk[j].expired | disk[j].absent | deleted | resurrected);
        /* A replica can read every record for which it counts as a copy. */
        assert(IS_DELETED_TOPIC(replica_epoch[j]) || CONTAINS(disk[j].held | served, records));
#ifdef NO_REMOTE_RESPONSE
        available = available | disk[j].held | (j == leader -> served : 0)
#else
        available = available | disk[j].held | served
#endif
    }
    /* The leader can get every acknowledged record from itself or a peer, so it declares none lost. */
    assert(disk_fault_count >= K || CONTAINS(available | permitted, acknowledged))
}

inline check_garbage_is_collectable() {
    list_deleted_topics();
    FOR_EACH_OBJECT(j) {
        if
        :: !has_deletion_record && HAS(stored_objects, j) && IS_DELETED_TOPIC(objects[j].epoch) ->
            assert(HAS(candidates, j))
        :: else
        fi
    }
    list_garbage(leader);
    FOR_EACH_OBJECT(j) {
        if
        :: joined[leader] == ALL_BROKERS && CONTAINS(deleted, disk[leader].expired) && HAS(stored_objects, j) &&
           !IS_DELETED_TOPIC(objects[j].epoch) && END_OFFSET(j) <= SIZE(disk[leader].expired) ->
            assert(HAS(candidates, j))
        :: else
        fi
    }
    skip
}

/* Processes */

#define CAN_LEAD (epoch + 1 < MAX_LEADERS && !IS_DELETED_TOPIC(replica_epoch[self]))

proctype Broker(byte self) {
end:
    do
    :: d_step { CAN_LEAD && CONTAINS(disk[self].log, current_commits) -> elect_self() }
#ifdef FORCED_ELECTIONS
    :: d_step {
        CAN_LEAD ->
        elect_self();
        forced_epoch = epoch;
        acknowledged = acknowledged & disk[self].log;
        current_commits = acknowledged /* No other replica is intact until it has rejoined the ISR. */
    }
#endif
#ifdef UPLOAD_IMPORT
    /* A forced election whose winner has listed the store. The import precedes its epoch marker. */
    :: d_step {
        CAN_LEAD && forced_epoch == 0 ->
        import_uploads();
        elect_self();
        forced_epoch = epoch;
        FOR_EACH_OBJECT(i) {
            assert(!HAS(stored_objects, i) || CONTAINS(disk[self].log, objects[i].history & acknowledged))
        }
        acknowledged = acknowledged & disk[self].log;
        current_commits = acknowledged
    }
#endif
#ifdef RECREATION
    :: d_step {
        CAN_LEAD && recreation_epoch == 0 ->
        clear_log(disk[self]);
        clear_head(disk[self].head);
        clear_head(memory_head[self]);
        upload[self] = NO_OBJECT;
        elect_self();
        recreation_epoch = epoch;
        has_deletion_record = true;
        current_commits = 0;
        acknowledged = 0
    }
#endif

    :: d_step {
        IS_LEADING(self) && record_count < MAX_RECORDS ->
        disk[self].log = disk[self].log | BIT(record_count);
        disk[self].held = disk[self].held | BIT(record_count);
        record_count++
    }
    /* A forced election or a topic's deletion does not fence the former ISR. */
    :: d_step {
        IS_LEADING(self) &&
        (replica_epoch[self] == epoch || replica_epoch[self] < MAX(forced_epoch, recreation_epoch)) ->
        commit_next_record()
    }

    /* Retention or DeleteRecords, and the log start's entry in the metadata. */
    :: d_step {
        IS_LEADING(self) && (disk[self].log & committed & ~disk[self].expired) != 0 ->
        records = LOWEST(disk[self].log & ~disk[self].expired);
        permitted = permitted | records;
        raise_log_start(records)
    }
    :: d_step {
        IS_CURRENT_LEADER(self) && !CONTAINS(deleted, disk[self].expired) ->
        deleted = deleted | disk[self].expired;
        is_collection_due = true
    }

    :: d_step {
        IS_LEADING(self) && object_count < MAX_OBJECTS && UPLOAD_RECORDS != 0 &&
        CONTAINS(disk[self].held, UPLOAD_RECORDS) && objects[upload[self]].history != UPLOAD_HISTORY ->
        start_upload()
    }
    /* An upload can finish after its replica has become a follower. */
    :: d_step {
        upload[self] != NO_OBJECT && IS_VERIFIED(upload[self]) && CAN_ADOPT(objects[upload[self]].history) ->
        adopt_head(upload[self], objects[upload[self]].history);
        upload[self] = NO_OBJECT
    }
    :: d_step { memory_head[self].object != disk[self].head.object -> sync_head() }
    :: d_step { EVICTABLE_RECORDS != 0 -> disk[self].held = disk[self].held & ~EVICTABLE_RECORDS }

    :: d_step {
        IS_LEADING(self) ->
        list_garbage(self);
        delete_requests = delete_requests | candidates;
#ifdef NO_PERIODIC_COLLECTION
        is_collection_due = is_collection_due && (candidates != 0 || joined[self] != ALL_BROKERS)
#endif
    }

    :: d_step { CAN_RESTART -> restart_self() }
#ifdef EMPTY_DISK
    :: d_step { CAN_RESTART -> disk_fault_count++; clear_log(disk[self]); clear_head(disk[self].head); restart_self() }
#endif
#ifdef OLD_DISK
    :: d_step {
        CAN_RESTART && backup_owner == BROKER_COUNT && disk[self].log != 0 ->
        backup_owner = self;
        copy_disk(backup, disk[self])
    }
    :: d_step {
        CAN_RESTART && backup_owner == self ->
        disk_fault_count++;
#ifndef NO_OLD_DISK_EXEMPTION
        resurrected = resurrected | backup.log & ~disk[self].log;
#endif
        copy_disk(disk[self], backup);
        clear_log(backup);
        clear_head(backup.head);
        backup_owner = BROKER_COUNT;
        restart_self()
    }
#endif
    od
}

/* What the replica `self` receives from `peer`. */
proctype Link(byte self; byte peer) {
end:
    do
    :: d_step {
        IS_LEADING(peer) && replica_epoch[self] <= replica_epoch[peer] && !FOLLOWS(self, peer) -> join_leader(peer)
    }
    :: d_step {
        FOLLOWS(self, peer) && (LOWEST(disk[peer].log & ~disk[self].log) & disk[peer].held) != 0 ->
        records = LOWEST(disk[peer].log & ~disk[self].log);
        disk[self].log = disk[self].log | records;
        disk[self].held = disk[self].held | records
    }
    /* Tail join, or a snapshot at the log start. */
    :: d_step {
        FOLLOWS(self, peer) && (disk[peer].log & committed & ~disk[self].log) != 0 ->
        records = disk[peer].log & committed & ~disk[self].log;
        disk[self].log = disk[self].log | records;
        disk[self].absent = disk[self].absent | records;
        raise_log_start(disk[peer].expired)
    }
    :: d_step {
        FOLLOWS(self, peer) && !CONTAINS(disk[self].expired, disk[peer].expired & disk[self].log) ->
        raise_log_start(disk[peer].expired)
    }
    /* Backfill. */
    :: d_step {
        (disk[self].absent & disk[peer].held) != 0 ->
        disk[self].held = disk[self].held | disk[self].absent & disk[peer].held;
        disk[self].absent = disk[self].absent & ~disk[self].held
    }
    /* In a stream, a subscription or a range response, from any peer in any epoch. */
    :: d_step {
        IS_SAME_TOPIC(replica_epoch[self], replica_epoch[peer]) && CAN_ADOPT(memory_head[peer].history) ->
        adopt_head(memory_head[peer].object, memory_head[peer].history)
    }
    od
}

proctype Key(byte object) {
end:
    do
    :: d_step {
        object <= object_count && !HAS(stored_objects, object) ->
        remove_key(object);
        stored_objects = stored_objects | BIT(object)
    }
    :: d_step { HAS(delete_requests, object) -> remove_key(object) }
    od
}

init {
    byte first, second;
    atomic {
        joined[0] = BIT(0);
        FOR_EACH_OBJECT(first) { run Key(first) }
        FOR_EACH_BROKER(first) {
            run Broker(first);
            FOR_EACH_BROKER(second) {
                if
                :: first != second -> run Link(first, second)
                :: else
                fi
            }
        }
    }
end:
    do
    :: d_step { check_records() }
#if !defined(NO_METADATA_START) && !defined(NO_TOPIC_TOMBSTONE) /* These must fail by a loss, not by a delay. */
    :: d_step { check_garbage_is_collectable() }
#endif
#ifdef RECREATION
    :: d_step { has_deletion_record -> has_tombstone = true }
#ifdef NO_TOMBSTONE_VERIFICATION
    :: d_step { has_deletion_record -> has_deletion_record = false }
#else
    :: d_step { has_tombstone -> has_deletion_record = false }
#endif
#ifdef NO_TOPIC_TOMBSTONE
    :: d_step { sweeper_epoch = epoch }
#endif
    :: d_step {
        list_deleted_topics();
        delete_requests = delete_requests | candidates;
#ifdef NO_PERIODIC_SWEEP
        sweep_count = MIN(sweep_count + (has_tombstone && candidates == 0), 2)
#endif
    }
#endif
    od
}
