/* The brokers. In every macro and inline, `self` is the acting broker. */

#define OWN_LEADER image[self].leader
#define OWN_EPOCH image[self].epoch
#define HAS_ACTIVE_LEADER \
    (OWN_LEADER != NO_BROKER && OWN_LEADER != self && IS_LEADER(OWN_LEADER) && image[OWN_LEADER].epoch == OWN_EPOCH)
#define CAN_PROPOSE(broker) \
    (IS_LEADER(broker) && HAS(up_to_date, broker) && proposal == 0 && pending_admission[broker] == 0)

#ifdef NO_SYNC
#define DURABLE_PREFIX log[self]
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
#define COPY_COUNT(members, entries) SIZE(HOLDERS(durable, entries) & (members))

/* ReplicaSet.computeHighWatermark. */
#if defined(NO_RECEIVED_WAIT)
#define REQUIRED_REPLICAS 0
#elif defined(NO_ISR_UNION)
#define REQUIRED_REPLICAS image[self].isr
#else
#define REQUIRED_REPLICAS (image[self].isr | pending_admission[self])
#endif
#define TARGETS_IN_ISR (image[self].targets != 0 && CONTAINS(image[self].isr, image[self].targets))
#if defined(NO_TARGET_COMMIT_RULE) || MAX_REASSIGNMENTS == 0
#define COUNTED_REPLICAS image[self].isr
#else
#define COUNTED_REPLICAS (TARGETS_IN_ISR -> image[self].targets : image[self].isr)
#endif

/* A report arrives at once. The leader may act on it arbitrarily late, even after the follower has restarted. */
inline report_progress() {
    if
    :: IS_LEADER(self) || HAS(subscribed, self) && HAS_ACTIVE_LEADER ->
        received[PAIR(OWN_LEADER, self)] = (CONTAINS(log[self], MARKER(OWN_EPOCH)) -> log[self] : 0);
        durable[PAIR(OWN_LEADER, self)] = (CONTAINS(DURABLE_PREFIX, MARKER(OWN_EPOCH)) -> DURABLE_PREFIX : 0);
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
    if
    :: image[follower].leader == self && image[follower].epoch == OWN_EPOCH -> subscribed = subscribed & ~BIT(follower)
    :: else
    fi
}

inline stop_role() {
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
    copy_image(source, image[self]);
    if
    :: !HAS(source.replicas, self) ->
        log[self] = 0;
        disk[self] = 0;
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
        image[self].k = 0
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
    stop_role();
    register_broker(self);
    apply_current_image()
}

/* The directory comes back with `remainder`, and with a new ID unless the loss is undetected. */
inline damage_disk(remainder) {
    d_step {
        restart_count < MAX_RESTARTS && disk_fault_count < MAX_DISK_FAULTS ->
        disk_fault_count++;
        printf("broker %d loses synced data\n", self);
        disk[self] = remainder;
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
#ifdef NO_ADMISSION_DURABLE
#define HAS_SYNCED_ENOUGH CONTAINS(REPORT(durable), MARKER(metadata.epoch))
#else
#define HAS_SYNCED_ENOUGH CONTAINS(REPORT(durable), MARKER(metadata.epoch) | admission_target[self])
#endif

/* IsrPolicy.proposeCompletions. */
#ifdef NO_TARGET_COPY_WAIT
#define CAN_DROP_OLD_REPLICAS true
#else
#define CAN_DROP_OLD_REPLICAS (COPY_COUNT(image[self].targets, HIGH_WATERMARK(OWN_EPOCH)) >= image[self].k)
#endif
#ifdef NO_K_COPY_WAIT
#define CAN_CONFIRM_K true
#else
#define CAN_CONFIRM_K (COPY_COUNT(image[self].isr, HIGH_WATERMARK(OWN_EPOCH)) >= image[self].k)
#endif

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
#ifdef NO_RECOVERY_FENCE
    :: d_step {
        IS_RECOVERING && !HAS(answered, self) ->
        printf("broker %d answers with log %d\n", self, log[self]);
        answered = answered | BIT(self);
        answer[self] = log[self]
    }
#endif

    /* A stalled or failed disk never takes this step. */
    :: d_step {
        disk[self] != log[self] ->
        disk[self] = log[self];
        printf("broker %d syncs log %d\n", self, log[self]);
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
        HAS(subscribed, self) && log[self] != log[OWN_LEADER] ->
        log[self] = log[self] | LOWEST(log[OWN_LEADER] & ~log[self]);
        printf("broker %d fetches log %d\n", self, log[self]);
        report_progress()
    }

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
            HAS_RECEIVED_ENOUGH && HAS_SYNCED_ENOUGH ->
        pending_admission[metadata.leader] = BIT(self);
        proposal = ADMIT;
        printf("leader %d proposes to admit broker %d\n", metadata.leader, self);
        proposed_isr = metadata.isr | BIT(self)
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
            COPY_COUNT(COUNTED_REPLICAS, NEXT_RECORD) >= image[self].k ->
        printf("leader %d commits record %d\n", self, NEXT_RECORD);
        acknowledged = acknowledged | NEXT_RECORD
    }
#if MAX_REASSIGNMENTS > 0
    :: d_step {
        CAN_PROPOSE(self) && TARGETS_IN_ISR && CAN_DROP_OLD_REPLICAS ->
        proposal = COMPLETE_REASSIGNMENT
    }
#endif
#if MAX_REASSIGNMENTS > 0 || MAX_K_CHANGES > 0
    :: d_step {
        CAN_PROPOSE(self) && recovery_k < image[self].k && CAN_CONFIRM_K ->
        proposal = CONFIRM_K
    }
#endif
    od
}
