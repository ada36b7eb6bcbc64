/* The brokers. In every macro and inline, `self` is the acting broker. */

#define OWN_LEADER image[self].leader
#define OWN_EPOCH image[self].epoch
#define HAS_ACTIVE_LEADER \
    (OWN_LEADER != NO_BROKER && OWN_LEADER != self && IS_LEADER(OWN_LEADER) && image[OWN_LEADER].epoch == OWN_EPOCH)
#define CAN_PROPOSE(broker) \
    (IS_LEADER(broker) && HAS(up_to_date, broker) && proposal == 0 && PENDING_REPLICAS(broker) == 0)

#if defined(NO_SYNC)
#define DURABLE_PREFIX log[self]
#elif defined(NO_BYPASS_POSITION)
#define DURABLE_PREFIX (IS_BYPASSING && disk[self] == JOURNALED_LOG -> log[self] : log[self] & disk[self])
#else
#define DURABLE_PREFIX (log[self] & disk[self])
#endif

/* The committed part of an epoch. With the marker, it implies all earlier epochs. */
#ifdef NO_EPOCH_MARKER
#define HIGH_WATERMARK(epoch) acknowledged
#else
#define HIGH_WATERMARK(epoch) (MARKER(epoch) | acknowledged & RECORD(epoch))
#endif

/* The replicas whose position in `table` at `leader` includes `entries`. */
#define HOLDS(table, leader, follower, entries) \
    (follower < BROKER_COUNT && CONTAINS(table[PAIR(leader, follower % BROKER_COUNT)], entries))
#define HOLDERS(table, entries) (HOLDS(table, self, 0, entries) | HOLDS(table, self, 1, entries) << 1 \
    | HOLDS(table, self, 2, entries) << 2 | HOLDS(table, self, 3, entries) << 3)
#ifdef NO_SLOT_COMMIT
#define COPY_COUNT(members, entries) SIZE(HOLDERS(durable, entries) & (members))
#else
#define COPY_COUNT(members, entries) LEADER_COUNT(self, HOLDERS(durable, entries) & (members))
#endif
#if defined(TAIL_JOIN) && !defined(NO_CONTIGUOUS_OFFSET)
#define FULL_COPY_COUNT(members) COPY_COUNT((members) & complete_reports[self], HIGH_WATERMARK(OWN_EPOCH))
#else
#define FULL_COPY_COUNT(members) COPY_COUNT(members, HIGH_WATERMARK(OWN_EPOCH))
#endif

/* ReplicaSet.computeHighWatermark. The required replicas are those that can be elected without a comparison. */
#define REQUIRED_MEMBERS(broker) \
    (pending_handover[broker] | (image[broker].rule == QUORUM -> 0 : image[broker].isr | pending_admission[broker]))
#if defined(NO_RECEIVED_WAIT)
#define REQUIRED_REPLICAS 0
#elif defined(NO_HANDOVER_WAIT)
#define REQUIRED_REPLICAS (image[self].rule == QUORUM -> 0 : REQUIRED_MEMBERS(self))
#elif defined(NO_ISR_UNION)
#define REQUIRED_REPLICAS image[self].isr
#else
#define REQUIRED_REPLICAS REQUIRED_MEMBERS(self)
#endif
/* PartitionInfo.areTargetsReady, without its restrictions on which targets may be absent. */
#define TARGET_ISR(broker) (image[broker].isr & image[broker].targets)
#define TARGETS_IN_ISR(broker) (image[broker].targets != 0 && SIZE(TARGET_ISR(broker)) >= image[broker].k)
#if defined(NO_TARGET_COMMIT_RULE) || MAX_REASSIGNMENTS == 0
#define COUNTED_REPLICAS(broker) image[broker].isr
#else
#define COUNTED_REPLICAS(broker) (TARGETS_IN_ISR(broker) -> TARGET_ISR(broker) : image[broker].isr)
#endif

#ifdef NO_BYPASS_INCOMPLETENESS
#define IS_COMPLETE (absent[self] == 0)
#else
#define IS_COMPLETE (absent[self] == 0 && !IS_BYPASSING)
#endif

/* A report arrives at once. The leader may act on it arbitrarily late, even after the follower has restarted. */
inline report_progress() {
    if
    :: IS_LEADER(self) || HAS(subscribed, self) && HAS_ACTIVE_LEADER ->
        received[PAIR(OWN_LEADER, self)] = (CONTAINS(log[self], MARKER(OWN_EPOCH)) -> log[self] : 0);
        durable[PAIR(OWN_LEADER, self)] = (CONTAINS(DURABLE_PREFIX, MARKER(OWN_EPOCH)) -> DURABLE_PREFIX : 0);
#ifdef TAIL_JOIN
        complete_reports[OWN_LEADER] = complete_reports[OWN_LEADER] & ~BIT(self) |
            (durable[PAIR(OWN_LEADER, self)] != 0 && IS_COMPLETE -> BIT(self) : 0);
#endif
        if
        :: !IS_LEADER(self) && HAS(up_to_date, self) -> current_reports = current_reports | BIT(self)
        :: else
        fi
    :: else
    fi
}

inline forget_follower(follower) {
    received[PAIR(self, follower)] = 0;
    durable[PAIR(self, follower)] = 0;
    complete_reports[self] = complete_reports[self] & ~BIT(follower);
    if
    :: image[follower].leader == self && image[follower].epoch == OWN_EPOCH -> subscribed = subscribed & ~BIT(follower)
    :: else
    fi
}

inline stop_role() {
    end_bypass();
    subscribed = subscribed & ~BIT(self);
    FOR_EACH_BROKER(j) { forget_follower(j) }
}

/* ReplicaShard.applyImage, Replica.applyTopic and PositionReporter. Any images before `source` are skipped. */
inline apply_image(source) {
    printf("broker %d applies epoch %d, leader %d, ISR %d\n", self, source.epoch, source.leader, source.isr);
    if
    :: source.epoch != OWN_EPOCH || source.leader != OWN_LEADER || !HAS(source.replicas, self) -> stop_role()
    :: else
    fi;
    pending_admission[self] = 0;
    pending_handover[self] = 0;
    copy_image(source, image[self]);
    if
    :: !HAS(source.replicas, self) ->
        log[self] = 0;
        disk[self] = 0;
        absent[self] = 0;
        disk_absent[self] = 0;
        OWN_LEADER = NO_BROKER;
        OWN_EPOCH = 0
    :: IS_LEADER(self) ->
        log[self] = log[self] | MARKER(OWN_EPOCH);
        FOR_EACH_BROKER(j) {
            if
            :: !HAS(source.replicas, j) -> forget_follower(j)
            :: else
            fi
        }
    :: HAS(source.replicas, self) && OWN_LEADER == NO_BROKER && IS_RECOVERING && OWN_EPOCH == metadata.epoch ->
        /* An earlier answer may arrive after this one, and the higher of them is the dangerous one. */
        answered = answered | BIT(self);
        answer[self] = (answer[self] > log[self] -> answer[self] : log[self])
    :: else
    fi;
    if
    :: !IS_LEADER(self) -> /* Only a leader reads these fields. */
        image[self].replicas = 0;
        image[self].targets = 0;
        image[self].isr = 0;
        image[self].k = 0;
        image[self].rule = 0;
        image[self].leader_slot = 0
    :: else
    fi
}

inline apply_current_image() {
    apply_image(metadata);
    up_to_date = up_to_date | BIT(self);
    delayed_image_receivers = delayed_image_receivers & ~BIT(self);
    report_progress()
}

/* A crash or a power loss. The process does nothing until it has registered, so both are one step. */
inline restart() {
    printf("broker %d restarts with log %d\n", self, disk[self]);
    restart_count++;
    log[self] = disk[self];
    absent[self] = disk_absent[self];
    stop_role();
    register_broker(self);
    apply_current_image()
}

/* The directory comes back with `remainder`, and with a new ID unless the loss is undetected. */
inline damage_disk(remainder) {
    d_step {
        restart_count < MAX_RESTARTS && disk_fault_count < MAX_DISK_FAULTS && CONTAINS(BIT(self), unrepaired) ->
        disk_fault_count++;
        printf("broker %d loses synced data\n", self);
        disk[self] = remainder;
#ifdef TAIL_JOIN
        disk_absent[self] = disk_absent[self] & disk[self];
        unrepaired = BIT(self) & admitted;
#endif
#ifndef UNDETECTED_ROLLBACK
        intact = intact & ~BIT(self);
#endif
        restart()
    }
}

/* IsrPolicy.hasCaughtUp, evaluated by the controller's leader. A proposal from an outdated image is refused. */
#define REPORT(table) table[PAIR(metadata.leader, self)]
#ifdef NO_ADMISSION_RECEIVED
#define HAS_RECEIVED_ENOUGH true
#else
#define HAS_RECEIVED_ENOUGH CONTAINS(REPORT(received), HIGH_WATERMARK(metadata.epoch))
#endif
#ifdef NO_HANDOVER_CATCH_UP
#define IS_HANDOVER_TARGET_READY true
#else
#define IS_HANDOVER_TARGET_READY CONTAINS(REPORT(received), HIGH_WATERMARK(metadata.epoch))
#endif
#ifdef NO_ADMISSION_DURABLE
#define HAS_SYNCED_ENOUGH CONTAINS(REPORT(durable), MARKER(metadata.epoch))
#else
#define HAS_SYNCED_ENOUGH CONTAINS(REPORT(durable), MARKER(metadata.epoch) | admission_target[self])
#endif

/* IsrPolicy.proposeCompletions. */
#ifdef NO_CONFIRMATION_PRECEDENCE
#define CAN_COMPLETE CAN_PROPOSE(self)
#else
#define CAN_COMPLETE (CAN_PROPOSE(self) && image[self].rule != LEAVING_QUORUM)
#endif
#ifdef NO_RULE_CATCH_UP
#define HAVE_MEMBERS_CAUGHT_UP true
#else
#define HAVE_MEMBERS_CAUGHT_UP CONTAINS(HOLDERS(received, HIGH_WATERMARK(OWN_EPOCH)), image[self].isr)
#endif
#ifdef NO_TARGET_COPY_WAIT
#define CAN_DROP_OLD_REPLICAS true
#else
#define CAN_DROP_OLD_REPLICAS (FULL_COPY_COUNT(TARGET_ISR(self)) >= MIN(COPIES(self), SIZE(TARGET_ISR(self))))
#endif
#ifdef NO_K_COPY_WAIT
#define CAN_CONFIRM_K true
#else
/* Superseding a replica needs only positions. A raise of k also needs the data. */
#define CAN_CONFIRM_K (recovery_k < image[self].k -> FULL_COPY_COUNT(image[self].isr) >= COPIES(self) \
    : COPY_COUNT(image[self].isr, HIGH_WATERMARK(OWN_EPOCH)) >= COPIES(self))
#endif
#ifdef NO_RELEASE_WAIT
#define CAN_RELEASE true
#else
#define CAN_RELEASE (FULL_COPY_COUNT(image[self].isr) >= COPIES(self))
#endif

/* The members of the slot of `self` that its admission removes from the ISR. */
#ifdef NO_SLOT_LIMIT
#define REPLACED_MEMBERS 0
#elif defined(LEADER_SLOT)
#define REPLACED_MEMBERS (HAS(shared_slot, self) -> shared_slot & ~BIT(metadata.leader) : 0)
#else
#define REPLACED_MEMBERS (HAS(shared_slot, self) -> shared_slot : 0)
#endif

#ifdef NO_JOIN_AT_HIGH_WATERMARK
#define SKIPPABLE_RECORDS (log[OWN_LEADER] & ~log[self] & ALL_RECORDS)
#else
#define SKIPPABLE_RECORDS (log[OWN_LEADER] & ~log[self] & acknowledged)
#endif
#define NEXT_ENTRY LOWEST(log[OWN_LEADER] & ~log[self])

/* TailJoinPolicy.canSkip: an ISR member would count as a copy of what it skips. */
#ifdef NO_MEMBER_SKIP_CHECK
#define CAN_SKIP (!HAS(pending_admission[OWN_LEADER], self))
#else
#define CAN_SKIP (!HAS(image[OWN_LEADER].isr | pending_admission[OWN_LEADER], self))
#endif

/* Follower.onSkip, up to the next record. Repeated steps reach any high watermark that the leader knows. */
inline skip_record() {
    d_step {
        HAS(subscribed, self) && CAN_SKIP && SKIPPABLE_RECORDS != 0 ->
        i = LOWEST(SKIPPABLE_RECORDS);
        printf("broker %d skips record %d\n", self, i);
#ifdef NO_KEPT_RANGES
        absent[self] = log[self] & ALL_RECORDS;
#endif
        absent[self] = absent[self] | i;
        log[self] = log[OWN_LEADER] & (2 * i - 1);
        report_progress()
    }
}

/* A backfilled range bypasses the WAL and is synced before it counts. backfill.pml has the details. */
inline backfill_record(record) {
    d_step {
        (absent[self] & record & (HELD(0) | HELD(1) | HELD(2) | HELD(BROKER_COUNT - 1))) != 0 ->
        printf("broker %d backfills record %d\n", self, record);
        update_journal();
        absent[self] = absent[self] & ~record;
        disk_absent[self] = disk_absent[self] & ~record;
        report_progress()
    }
}

/* IsrPolicy.proposeCompletions. A proposal from an outdated image is refused, so the leader reads `metadata`. */
#ifdef NO_RELEASE_OUTSIDE_ISR
#define RELEASABLE_REPLICAS (shared_slot & ~metadata.targets & ~BIT(self))
#else
#define RELEASABLE_REPLICAS (shared_slot & ~metadata.targets & ~metadata.isr)
#endif
inline propose_release(broker) {
    d_step {
        CAN_COMPLETE && HAS(RELEASABLE_REPLICAS, broker) && CAN_RELEASE ->
        proposal = RELEASE;
        proposed_replica = BIT(broker)
    }
}

#define NEXT_RECORD LOWEST(log[self] & ALL_RECORDS & ~acknowledged)

proctype Broker(byte self) {
end:
    do
    :: d_step { !HAS(up_to_date, self) -> apply_current_image() }
#ifdef DELAYED_IMAGES
    :: d_step {
        HAS(delayed_image_receivers, self) ->
        apply_image(delayed_image);
        delayed_image_receivers = delayed_image_receivers & ~BIT(self);
        report_progress()
    }
#endif
#if defined(NO_RECOVERY_FENCE) || defined(NO_ELECTION_FENCE)
    :: d_step {
        IS_RECOVERING && !HAS(answered, self) ->
        printf("broker %d answers with log %d\n", self, log[self]);
        answered = answered | BIT(self);
        answer[self] = log[self]
    }
#endif

    /* A stalled or failed disk never takes this step. */
    :: d_step {
        disk[self] != JOURNALED_LOG ->
        disk[self] = JOURNALED_LOG;
        disk_absent[self] = absent[self] & disk[self];
        printf("broker %d syncs log %d\n", self, disk[self]);
        report_progress()
    }

    :: d_step { restart_count < MAX_RESTARTS -> restart() }
#if MAX_DISK_FAULTS > 0
    :: damage_disk(0)
    :: damage_disk(disk[self] & RECORD(0) - 1)
    :: damage_disk(disk[self] & RECORD(1) - 1)
#endif

    /* Follower: subscribes and truncates (see reconciliation.pml), then fetches one entry at a time. */
    :: d_step {
        HAS_ACTIVE_LEADER && !HAS(subscribed, self) && HAS(image[OWN_LEADER].replicas, self) ->
        subscribed = subscribed | BIT(self);
        log[self] = log[self] & log[OWN_LEADER];
        printf("broker %d subscribes with log %d\n", self, log[self]);
        if
        :: OWN_LEADER == metadata.leader && OWN_EPOCH == metadata.epoch ->
            admission_target[self] = HIGH_WATERMARK(OWN_EPOCH) & ALL_RECORDS
        :: else
        fi;
        report_progress()
    }
    :: d_step {
        HAS(subscribed, self) && log[self] != log[OWN_LEADER] && (NEXT_ENTRY & absent[OWN_LEADER]) == 0 ->
        log[self] = log[self] | NEXT_ENTRY;
        printf("broker %d fetches log %d\n", self, log[self]);
        report_progress()
    }

#ifdef TAIL_JOIN
    :: skip_record()
    :: backfill_record(RECORD(0))
    :: backfill_record(RECORD(1))
    :: backfill_record(RECORD(2))
    BYPASS_STEPS

    /* The leader proposes to flag this member as complete. Only a repair and a bypass depend on the flag. */
    :: d_step {
        !IS_RECOVERING && CAN_PROPOSE(metadata.leader) &&
            HAS(metadata.isr & (unrepaired | BYPASS_CANDIDATES) & ~complete & complete_reports[metadata.leader], self) ->
        proposal = MARK_COMPLETE;
        proposed_replica = BIT(self)
    }
#endif
#if MAX_SUBSTITUTES > 0
    :: propose_release(BROKER_COUNT - 3)
    :: propose_release(BROKER_COUNT - 2)
    :: propose_release(BROKER_COUNT - 1)
#endif

#ifdef FORCED_ELECTIONS
    /* Follower.mayDiscardCommittedData: a follower that had committed more than the forced leader starts empty. */
    :: d_step {
        HAS_ACTIVE_LEADER && !HAS(subscribed, self) && OWN_EPOCH >= forced_epoch && log[self] < MARKER(forced_epoch) ->
        printf("broker %d discards its log\n", self);
        log[self] = 0
    }
#endif

    /* The leader proposes to admit this follower. */
    :: d_step {
        !IS_RECOVERING && CAN_PROPOSE(metadata.leader) && HAS(current_reports & metadata.replicas & ~metadata.isr, self) &&
            HAS_RECEIVED_ENOUGH && HAS_SYNCED_ENOUGH && !HAS(REPLACED_MEMBERS, metadata.leader) ->
#ifdef TAIL_JOIN
        pending_admission[metadata.leader] = BIT(self);
#else /* Under QUORUM, only a skip reads it. */
        pending_admission[metadata.leader] = (metadata.rule == QUORUM -> 0 : BIT(self));
#endif
        proposal = ADMIT;
        printf("leader %d proposes to admit broker %d\n", metadata.leader, self);
        proposed_isr = metadata.isr & ~REPLACED_MEMBERS | BIT(self)
    }

    /* Leader, possibly deposed: appends, commits and completes changes. */
    :: d_step {
        IS_LEADER(self) && record_count < MAX_RECORDS && !CONTAINS(log[self], RECORD(OWN_EPOCH)) ->
        record_count++;
        printf("leader %d appends record %d\n", self, RECORD(OWN_EPOCH));
        log[self] = log[self] | RECORD(OWN_EPOCH);
        report_progress()
    }
    :: d_step {
        IS_LEADER(self) && NEXT_RECORD != 0 && CONTAINS(HOLDERS(received, NEXT_RECORD), REQUIRED_REPLICAS) &&
            COPY_COUNT(image[self].isr, NEXT_RECORD) >= COPIES(self) &&
            COPY_COUNT(COUNTED_REPLICAS(self), NEXT_RECORD) >= MIN(COPIES(self), SIZE(COUNTED_REPLICAS(self))) ->
        printf("leader %d commits record %d\n", self, NEXT_RECORD);
        acknowledged = acknowledged | NEXT_RECORD
    }
#if MAX_REASSIGNMENTS > 0
    :: d_step {
        CAN_COMPLETE && TARGETS_IN_ISR(self) && CAN_DROP_OLD_REPLICAS ->
        proposal = COMPLETE_REASSIGNMENT
    }
#endif
#if MAX_REASSIGNMENTS > 0 || MAX_K_CHANGES > 0
    :: d_step {
        CAN_COMPLETE && recovery_k < image[self].k && CAN_CONFIRM_K ->
        proposal = CONFIRM_K
    }
#endif

    /* The leader confirms that the former ISR members are superseded. */
    :: d_step {
        TRACKS_SUPERSEDED && CAN_COMPLETE && (admitted & ~image[self].isr & ~superseded) != 0 && CAN_CONFIRM_K ->
        proposal = CONFIRM_K
    }

    /* The leader confirms that every ISR member can lead again. */
    :: d_step {
        CAN_PROPOSE(self) && image[self].rule == LEAVING_QUORUM && HAVE_MEMBERS_CAUGHT_UP &&
            COPY_COUNT(image[self].isr, HIGH_WATERMARK(OWN_EPOCH)) >= image[self].k ->
        proposal = CONFIRM_RULE
    }

#if MAX_RULE_CHANGES > 0
    /* A handover as release 0.3.0 proposes it, without a wait. It may still be in the network at a change of the rule. */
    :: d_step {
        metadata.rule == ALL_MEMBERS && !IS_RECOVERING && CAN_ELECT && CAN_PROPOSE(metadata.leader) &&
            HAS(metadata.isr, self) && self != metadata.leader ->
        proposal = HANDOVER;
        proposed_replica = BIT(self)
    }
#endif

    /* Leader.proposeHandover, to this follower. Under ALL_MEMBERS, the direct election covers it. */
    :: d_step {
        metadata.rule != ALL_MEMBERS && !IS_RECOVERING && CAN_ELECT && CAN_PROPOSE(metadata.leader) && HAS(metadata.isr, self) &&
            self != metadata.leader && IS_HANDOVER_TARGET_READY ->
        printf("leader %d proposes a handover to broker %d\n", metadata.leader, self);
        pending_handover[metadata.leader] = BIT(self);
        proposal = HANDOVER;
        proposed_replica = BIT(self)
    }
    od
}
