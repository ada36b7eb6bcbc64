/* The bounds and the state of partition.pml. README.md explains the abstractions. */

#ifndef BROKER_COUNT
#define BROKER_COUNT 3
#endif
#ifndef INITIAL_REPLICAS
#define INITIAL_REPLICAS 7 /* A set of brokers is a bit mask. */
#endif
#ifndef INITIAL_K
#define INITIAL_K 2
#endif
#ifndef MAX_LEADERS
#define MAX_LEADERS 2 /* Leader epochs that have a leader; at most 4. */
#endif
#ifndef MAX_RECORDS
#define MAX_RECORDS 1 /* In total; each leader appends at most one. */
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 1
#endif
#ifndef MAX_DISK_FAULTS
#define MAX_DISK_FAULTS 0 /* Each comes with a restart. */
#endif
#ifndef MAX_REASSIGNMENTS
#define MAX_REASSIGNMENTS 0 /* Requests that start, replace or cancel one. */
#endif
#ifndef MAX_K_CHANGES
#define MAX_K_CHANGES 0
#endif
#ifndef MAX_SUBSTITUTES
#define MAX_SUBSTITUTES 0 /* Assignments. One broker must be outside INITIAL_REPLICAS. */
#endif
#ifndef MAX_RULE_CHANGES
#define MAX_RULE_CHANGES 0 /* Of commit.rule. With FULL_ISR_COMMIT, the first one is also the upgrade. */
#endif

/* FULL_ISR_COMMIT starts with commit.rule=all. */
#ifdef FULL_ISR_COMMIT
#define IS_FULL_ISR_COMMIT true
#else
#define IS_FULL_ISR_COMMIT false
#endif

/* CommitRule. */
#define ALL_MEMBERS 0
#define QUORUM 1
#define LEAVING_QUORUM 2

/* PartitionInfo.getRequiredCopyCount. */
#define QUORUM_SIZE(k) ((k) < 2 -> 2 : (k))
#ifdef NO_MIN_QUORUM_SIZE
#define COPIES(broker) image[broker].k
#else
#define COPIES(broker) (image[broker].rule == QUORUM -> QUORUM_SIZE(image[broker].k) : image[broker].k)
#endif
#ifndef MAX_BYPASSES
#define MAX_BYPASSES 1 /* With WAL_BYPASS. */
#endif

#include "logs.h"

#define NO_BROKER BROKER_COUNT

/* The part of PartitionInfo that brokers act on. A recovery election has the previous epoch and no leader. */
typedef Image {
    byte epoch;
    byte leader;
    byte replicas;
    byte targets;
    byte isr;
    byte k;
    byte rule;
    byte leader_slot /* With LEADER_SLOT: the leader and the ISR member of its slot, or nobody. */
}

/* The controller. */
Image metadata;
byte recovery_k;
byte configured_k = INITIAL_K;
bool is_quorum_allowed = !IS_FULL_ISR_COMMIT;
byte original_replicas = INITIAL_REPLICAS; /* The replicas before the current reassignment. */
byte admitted = INITIAL_REPLICAS;          /* The replicas that have a recorded directory ID. */
byte intact = INITIAL_REPLICAS;            /* Those that still use that directory. */
byte superseded;                           /* Those without which each record has k copies. */
byte restarted;                            /* The replicas whose process has not been in the ISR. */
byte answered;                             /* The replicas that have answered the current recovery election. */
byte answer[BROKER_COUNT];
byte complete = INITIAL_REPLICAS;          /* With TAIL_JOIN: the ISR members that are flagged as complete. */
byte shared_slot;                          /* An original and its substitutes, or nobody. Others have a slot each. */
#ifdef FORCED_ELECTIONS
byte revoked;      /* The admitted replicas whose directory a forced election has revoked. */
#endif
byte forced_epoch; /* The last epoch that began with a forced election, or 0. */

/* The brokers. */
Image image[BROKER_COUNT];
#define IS_LEADER(broker) (image[broker].leader == (broker))
byte log[BROKER_COUNT];
byte disk[BROKER_COUNT];
byte absent[BROKER_COUNT];            /* The records that the position in `log` includes without their data. */
byte disk_absent[BROKER_COUNT];       /* The same for `disk`. */
#define HELD(broker) (log[broker] & ~absent[broker])
byte subscribed;                      /* The followers with a stream from the leader in their image. */
byte pending_admission[BROKER_COUNT]; /* By leader: the follower in its open admission proposal. */
byte pending_handover[BROKER_COUNT];  /* By leader, as a set: the target of its open handover proposal. */

/* ReplicaProgress, by leader and follower. It outlives the follower's process. */
#define PAIR(leader, follower) ((leader) * BROKER_COUNT + (follower))
byte received[BROKER_COUNT * BROKER_COUNT];
byte durable[BROKER_COUNT * BROKER_COUNT];
byte complete_reports[BROKER_COUNT]; /* By leader: the replicas whose contiguous offset is their durable offset. */
byte admission_target[BROKER_COUNT]; /* By follower, at the controller's leader. */

/* Partition and broker epochs are only compared for equality, so sets replace the counters. */
byte up_to_date;      /* The brokers that have applied the current partition epoch. */
byte current_reports; /* The followers whose last report has the current partition epoch and broker epoch. */

/* The proposal in the network, until an epoch in it is outdated. It may be delivered at any time, or never. */
mtype = { ADMIT, COMPLETE_REASSIGNMENT, CONFIRM_K, CONFIRM_RULE, MARK_COMPLETE, MARK_INCOMPLETE, RELEASE, HANDOVER };
mtype proposal;
byte proposed_isr;
byte proposed_replica; /* As a set: the replica to flag as complete, to release, or to elect. */

/* An outdated image in the network, and the brokers for which it is still news. */
Image delayed_image;
byte delayed_image_receivers;

/* The records that a producer or a consumer may have seen as committed. */
byte acknowledged;

/* The replica that lost synced data and is not repaired yet. With TAIL_JOIN, disks fail one at a time. */
byte unrepaired;

byte record_count, restart_count, disk_fault_count, reassignment_count, k_change_count, rule_change_count, substitute_count;

/* The slots that have a member in `set`, and those that have all their admitted members in it. */
#define SLOT_COUNT(set) (SIZE((set) & ~shared_slot) + (((set) & shared_slot) != 0))
#define WHOLE_SLOT_COUNT(set) SLOT_COUNT(CONTAINS(set, shared_slot & admitted) -> (set) : (set) & ~shared_slot)

/* ReplicaSet: the slots of `set`, by the image of `leader`. */
#define LEADER_COUNT(leader, set) (SIZE(set) - (SIZE((set) & image[leader].leader_slot) > 1))

/* Temporaries, which are dead outside a d_step. */
hidden byte i, j, voters;

inline copy_image(from, to) {
    to.epoch = from.epoch;
    to.leader = from.leader;
    to.replicas = from.replicas;
    to.targets = from.targets;
    to.isr = from.isr;
    to.k = from.k;
    to.rule = from.rule;
    to.leader_slot = from.leader_slot
}
