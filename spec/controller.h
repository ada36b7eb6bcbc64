/*
 * The controller. It may suspect any broker at any time, which covers fencing, shutdown, handover, preferred
 * elections, degraded, full and failed disks, and a leader's proposal to remove a follower.
 */

#define IS_RECOVERING (metadata.leader == NO_BROKER)
#define CAN_ELECT (metadata.epoch + 1 < MAX_LEADERS)

/* RecoveryPolicy.getRequiredIntactCount. */
#ifdef NO_ADMITTED_COUNT
#define RECOVERY_N SIZE(original_replicas)
#else
#define RECOVERY_N SLOT_COUNT(admitted)
#endif
#ifdef NO_RECOVERY_QUORUM
#define RECOVERY_QUORUM (RECOVERY_N - recovery_k)
#else
#define RECOVERY_QUORUM (RECOVERY_N > recovery_k -> RECOVERY_N - recovery_k + 1 : 1)
#endif

/*
 * Whether the answers of `voters` end a recovery election. By default it also waits for each replica that is neither
 * superseded nor known to be lost, also if its directory has failed. Only an undetected rollback needs that wait, so the
 * other checks assume a configured timeout, which may expire at any time and allows more elections.
 */
#if defined(NO_FAILED_DIRECTORY_WAIT)
/* Broker 1 reports its directory as failed. */
#define IS_QUORUM(voters) \
    (SIZE((voters) & intact) >= RECOVERY_QUORUM && CONTAINS((voters) | BIT(1), intact & ~superseded))
#elif defined(UNDETECTED_ROLLBACK) && !defined(NO_RECOVERY_WAIT)
#define IS_QUORUM(voters) (SIZE((voters) & intact) >= RECOVERY_QUORUM && CONTAINS(voters, intact & ~superseded))
#elif defined(NO_WHOLE_SLOT_ANSWER)
#define IS_QUORUM(voters) (SLOT_COUNT((voters) & intact) >= RECOVERY_QUORUM)
#elif MAX_SUBSTITUTES > 0
#define IS_QUORUM(voters) (WHOLE_SLOT_COUNT((voters) & intact) >= RECOVERY_QUORUM)
#else
#define IS_QUORUM(voters) (SIZE((voters) & intact) >= RECOVERY_QUORUM)
#endif

/* The replicas that may have one of the k copies of a record: a former ISR member counts until it is superseded. */
#ifdef NO_FORMER_VOTERS
#define VOTER_SET metadata.isr
#else
#define VOTER_SET (admitted & ~superseded)
#endif

/* QuorumElection: only a process that has been in the ISR counts. The other voters must span fewer slots than a quorum. */
#ifdef NO_ISR_ANSWER_CHECK
#define COUNTED_ANSWERS (VOTER_SET & intact)
#else
#define COUNTED_ANSWERS (intact & ~restarted)
#endif
#if defined(NO_ELECTION_QUORUM)
#define ELECTION_K (QUORUM_SIZE(recovery_k) + 1)
#elif defined(NO_ELECTION_K)
#define ELECTION_K QUORUM_SIZE(metadata.k)
#else
#define ELECTION_K QUORUM_SIZE(recovery_k)
#endif
#ifdef NO_MEMBER_SUPPORT
#define HAS_MEMBER_SUPPORT(answers) true
#else
#define HAS_MEMBER_SUPPORT(answers) (((answers) & metadata.isr) != 0)
#endif
#define IS_ISR_QUORUM(answers) (metadata.rule != ALL_MEMBERS && HAS_MEMBER_SUPPORT(answers) && \
    SLOT_COUNT(VOTER_SET & ~((answers) & COUNTED_ANSWERS)) < ELECTION_K)

/* RecoveryPolicy.hasAllCopies. `voters` have answered with no higher position than the winner's. */
#if !defined(FORCED_ELECTIONS)
#define HAS_ALL_COPIES(voters) false
#else
#define HAS_ALL_COPIES(voters) (CONTAINS(voters, admitted) && CONTAINS(intact | revoked, admitted))
#endif

/* The replicas that can win a recovery election. */
#if defined(NO_INTACT_WINNER)
#define CANDIDATES admitted
#elif defined(NO_ADMITTED_WINNER)
#define CANDIDATES (intact | metadata.replicas & ~admitted)
#else
#define CANDIDATES intact
#endif

/* Without quorum commit, only an undetected rollback depends on superseding. Omitting it saves states. */
#define HAS_QUORUM_COMMIT (!IS_FULL_ISR_COMMIT || MAX_RULE_CHANGES > 0)
#ifdef UNDETECTED_ROLLBACK
#define TRACKS_SUPERSEDED true
#else
#define TRACKS_SUPERSEDED HAS_QUORUM_COMMIT
#endif

/* PartitionChange.updateCommitRule. */
#ifdef NO_RULE_CONFIRMATION
#define RULE_AFTER_QUORUM ALL_MEMBERS
#else
#define RULE_AFTER_QUORUM LEAVING_QUORUM
#endif
inline update_commit_rule() {
    if
    :: IS_RECOVERING
    :: !IS_RECOVERING && is_quorum_allowed && SLOT_COUNT(metadata.isr) > QUORUM_SIZE(metadata.k) &&
        (metadata.targets == 0 || metadata.k >= 2) ->
        metadata.rule = QUORUM
    :: else -> metadata.rule = (metadata.rule == QUORUM -> RULE_AFTER_QUORUM : metadata.rule)
    fi
}

inline discard_proposal() {
    proposal = 0;
    proposed_isr = 0;
    proposed_replica = 0
}

/* LeadershipPolicy.removeSurplusSlotMembers. It may remove either follower; the default is the former leader. */
#ifdef NO_SURPLUS_REMOVAL
#define SURPLUS_MEMBER 0
#elif !defined(SURPLUS_MEMBER)
#define SURPLUS_MEMBER 1
#endif
inline update_leader_slot() {
    metadata.leader_slot = 0;
    if
    :: !IS_RECOVERING && SIZE(metadata.isr & shared_slot) > 1 ->
        if
        :: HAS(shared_slot, metadata.leader) -> metadata.leader_slot = metadata.isr & shared_slot
        :: else -> metadata.isr = metadata.isr & ~SURPLUS_MEMBER
        fi
    :: else
    fi
}

/* PartitionControl.writeChange: derives both values of k and raises the partition epoch. */
inline write_change() {
#ifdef LEADER_SLOT
    update_leader_slot();
#endif
    metadata.k = MIN(configured_k, SIZE(original_replicas));
    if
    :: metadata.targets != 0 && (metadata.targets & ~metadata.isr) == 0 ->
        metadata.k = MIN(metadata.k, SIZE(metadata.targets))
    :: else
    fi;
#ifdef NO_RECOVERY_K
    recovery_k = metadata.k;
#else
    recovery_k = (IS_RECOVERING -> recovery_k : MIN(recovery_k, metadata.k));
#endif
    update_commit_rule();
    restarted = restarted & intact & ~metadata.isr;
    printf("controller writes epoch %d, leader %d, ISR %d, replicas %d, targets %d, k %d, recovery k %d, rule %d\n",
        metadata.epoch, metadata.leader, metadata.isr, metadata.replicas, metadata.targets, metadata.k, recovery_k,
        metadata.rule);
#ifdef TAIL_JOIN
    complete = complete & metadata.isr;
    unrepaired = unrepaired & admitted;
#endif
#ifndef NO_SUPERSEDED_READMISSION
    superseded = superseded & ~metadata.isr;
#endif
    up_to_date = 0;
#ifndef DELAYED_IMAGES
    /* A follower whose role stays only reports again. It does so at once, which enables more and saves states. */
    FOR_EACH_BROKER(i) {
        up_to_date = up_to_date | (HAS(subscribed & metadata.replicas, i) && !IS_RECOVERING &&
            image[i].epoch == metadata.epoch -> BIT(i) : 0)
    }
#endif
#ifndef NO_REPORT_EPOCH_CHECK
    current_reports = up_to_date;
#endif
#ifndef NO_PARTITION_EPOCH_CHECK
    discard_proposal()
#endif
}

inline set_leader(new_leader) {
    metadata.leader = new_leader;
    metadata.epoch = metadata.epoch + (IS_RECOVERING -> 0 : 1);
    answered = 0;
    current_reports = 0;
    discard_proposal();
    FOR_EACH_BROKER(i) {
        answer[i] = 0;
        admission_target[i] = 0
    }
}

inline set_replicas(new_replicas) {
    metadata.replicas = new_replicas;
    metadata.isr = metadata.isr & metadata.replicas;
    admitted = admitted & metadata.replicas;
    intact = intact & metadata.replicas;
    superseded = superseded & metadata.replicas;
#ifdef FORCED_ELECTIONS
    revoked = revoked & metadata.replicas;
#endif
    shared_slot = (SIZE(shared_slot & metadata.replicas) > 1 -> shared_slot & metadata.replicas : 0)
}

/* PartitionChange.electCandidate. */
inline set_only_member(winner) {
    metadata.isr = BIT(winner);
    metadata.rule = ALL_MEMBERS
}

/* A leader that left the ISR is replaced in two steps: no leader, then any election. */
inline check_leader() {
    if
    :: !IS_RECOVERING && !HAS(metadata.isr, metadata.leader) -> set_leader(NO_BROKER)
    :: else
    fi
}

/* BrokerRegistrations. A new broker epoch voids the broker's reports, its admission and its answer. */
inline register_broker(broker) {
#ifndef NO_BROKER_EPOCH_CHECK
    current_reports = current_reports & ~BIT(broker);
    if
    :: proposal == ADMIT && HAS(proposed_isr & ~metadata.isr, broker) -> discard_proposal()
    :: else
    fi;
#endif
#ifndef NO_ANSWER_EPOCH_CHECK
    answered = answered & ~BIT(broker);
    answer[broker] = 0;
#endif
#ifdef NO_RESTART_REMOVAL
    if
    :: metadata.leader == broker -> set_leader(NO_BROKER); write_change()
    :: else
    fi
#else
    if
    :: HAS(metadata.isr, broker) ->
        metadata.isr = metadata.isr & ~BIT(broker);
        check_leader();
        write_change()
    :: else
    fi;
    restarted = restarted | (HAS_QUORUM_COMMIT -> intact & BIT(broker) : 0)
#endif
}

/* IsrProposals. */
inline accept_proposal() {
    printf("controller accepts %e\n", proposal);
    if
    :: proposal == ADMIT ->
        admitted = admitted | proposed_isr;
        intact = intact | proposed_isr & ~metadata.isr;
#ifdef FORCED_ELECTIONS
        revoked = revoked & ~proposed_isr;
#endif
#ifdef NO_COMPLETE_REPAIR
        unrepaired = unrepaired & ~(proposed_isr & ~metadata.isr);
#endif
        metadata.isr = proposed_isr
    :: proposal == CONFIRM_K ->
        superseded = superseded | (TRACKS_SUPERSEDED -> admitted & ~metadata.isr : 0);
        recovery_k = metadata.k
    :: proposal == CONFIRM_RULE ->
        metadata.rule = ALL_MEMBERS;
        superseded = superseded | (recovery_k == metadata.k -> admitted & ~metadata.isr : 0)
    :: proposal == HANDOVER -> set_leader(SIZE(proposed_replica - 1))
    :: proposal == MARK_COMPLETE ->
        complete = complete | proposed_replica;
        unrepaired = unrepaired & ~proposed_replica
    :: proposal == MARK_INCOMPLETE -> complete = complete & ~proposed_replica
    :: proposal == RELEASE ->
        /* Releasing an original promotes its substitute. */
        original_replicas = (CONTAINS(original_replicas, proposed_replica) ->
            original_replicas & ~proposed_replica | LOWEST(shared_slot & ~proposed_replica) : original_replicas);
        set_replicas(metadata.replicas & ~proposed_replica)
    :: proposal == COMPLETE_REASSIGNMENT ->
        set_replicas(metadata.targets);
        original_replicas = metadata.targets;
        metadata.targets = 0;
        check_leader()
    fi;
    discard_proposal();
    write_change()
}

/* Reassignments. A cancellation is a reassignment to the original replicas. */
inline reassign(new_targets) {
    d_step {
        reassignment_count < MAX_REASSIGNMENTS &&
            new_targets != (metadata.targets != 0 -> metadata.targets : metadata.replicas) ->
        reassignment_count++;
#ifdef NO_CANCELLATION_WAIT
        if
        :: new_targets == original_replicas -> set_replicas(new_targets); check_leader()
        :: else
        fi;
#endif
        set_replicas(admitted | new_targets);
        shared_slot = (CONTAINS(new_targets, shared_slot) -> 0 : shared_slot);
        if
        :: admitted == new_targets -> metadata.targets = 0; original_replicas = new_targets
        :: else -> metadata.targets = new_targets
        fi;
        write_change()
    }
}

/* The last two brokers substitute for each other. An election makes any broker the leader, so this is general enough. */
#ifndef SLOT_BROKERS
#define SLOT_BROKERS (BIT(BROKER_COUNT - 2) | BIT(BROKER_COUNT - 1))
#endif
inline assign_substitute() {
    d_step {
        substitute_count < MAX_SUBSTITUTES && (SLOT_BROKERS & ~metadata.replicas) != 0 &&
            SLOT_COUNT(metadata.replicas & SLOT_BROKERS) == 1 ->
        substitute_count++;
        metadata.replicas = metadata.replicas | LOWEST(SLOT_BROKERS & ~metadata.replicas);
        shared_slot = metadata.replicas & SLOT_BROKERS;
        write_change()
    }
}

inline change_k(new_k) {
    d_step {
        k_change_count < MAX_K_CHANGES && configured_k != new_k ->
        k_change_count++;
        configured_k = new_k;
        write_change()
    }
}

/* The change of the setting, and PartitionControl.applyClusterVersion. */
inline change_rule() {
    d_step {
        rule_change_count < MAX_RULE_CHANGES ->
        rule_change_count++;
        is_quorum_allowed = !is_quorum_allowed;
#ifdef NO_RULE_EPOCH
        update_commit_rule();
        up_to_date = 0
#else
        write_change()
#endif
    }
}

#define PENDING_REPLICAS(leader) (pending_admission[leader] | pending_handover[leader])

proctype Controller() {
end:
    do
    :: d_step { proposal != 0 -> accept_proposal() }

    /* The leader seems unavailable, so the replicas must report their positions. The ISR stays. */
    :: d_step { !IS_RECOVERING && CAN_ELECT -> set_leader(NO_BROKER); write_change() }

    /* The empty proposal that follows a refusal, or a change of the handover target. */
    :: d_step { !IS_RECOVERING && (proposal != 0 || PENDING_REPLICAS(metadata.leader) != 0) -> write_change() }

#if MAX_K_CHANGES > 0
    :: change_k(1)
    :: change_k(2)
    :: change_k(3)
#endif
#if MAX_RULE_CHANGES > 0
    :: change_rule()
#endif
#if MAX_REASSIGNMENTS > 0
    :: reassign(INITIAL_REPLICAS)
    :: reassign(TARGET_REPLICAS)
#endif
#if MAX_SUBSTITUTES > 0
    :: assign_substitute()

    /* A substitute that was never admitted holds no counted copy. */
    :: d_step {
        (shared_slot & ~admitted & ~metadata.targets) != 0 ->
        set_replicas(metadata.replicas & ~(shared_slot & ~admitted & ~metadata.targets));
        write_change()
    }
#endif
#ifdef DELAYED_IMAGES
    :: d_step {
        delayed_image_receivers == 0 && up_to_date != BIT(BROKER_COUNT) - 1 ->
        copy_image(metadata, delayed_image);
        delayed_image_receivers = BIT(BROKER_COUNT) - 1 & ~up_to_date
    }
#endif
    od
}

/* The answers of a recovery election that `broker` wins: all that are not higher, and those that cannot win. */
#define IS_OUTVOTED(voter, broker) (answer[voter % BROKER_COUNT] <= answer[broker] || !HAS(CANDIDATES, voter))
#define VOTERS(broker) (answered & metadata.replicas & \
    (IS_OUTVOTED(0, broker) | IS_OUTVOTED(1, broker) << 1 | IS_OUTVOTED(2, broker) << 2 | IS_OUTVOTED(3, broker) << 3))

/*
 * The answers that do not outrank that of `broker`. LogSelection may prefer a lower log to one that is not intact and has
 * missed the forced election. The model allows that without its further conditions.
 */
#define IS_NOT_HIGHER(voter, broker) (answer[voter % BROKER_COUNT] <= answer[broker] || \
    !HAS(intact, voter) && answer[voter % BROKER_COUNT] < MARKER(forced_epoch))
#define LOWER_VOTERS(broker) (answered & metadata.replicas & (IS_NOT_HIGHER(0, broker) | \
    IS_NOT_HIGHER(1, broker) << 1 | IS_NOT_HIGHER(2, broker) << 2 | IS_NOT_HIGHER(3, broker) << 3))

#ifdef NO_HIGHEST_POSITION
#define ISR_VOTERS(broker) answered
#else
#define ISR_VOTERS(broker) VOTERS(broker)
#endif

#ifdef NO_HANDOVER_PROPOSAL
#define CAN_ELECT_DIRECTLY (metadata.rule == ALL_MEMBERS || !IS_RECOVERING)
#else
#define CAN_ELECT_DIRECTLY (metadata.rule == ALL_MEMBERS)
#endif

/* NO_ELECTION_FENCE disables the recovery rule, so that its counterexample uses the election within the ISR. */
#ifdef NO_ELECTION_FENCE
#define IS_RECOVERY_ENABLED false
#else
#define IS_RECOVERY_ENABLED true
#endif

#define HAS_OLD_LEADER (IS_LEADER(0) || IS_LEADER(1) || IS_LEADER(2) || IS_LEADER(BROKER_COUNT - 1))

/* The controller's decisions about one broker. */
proctype ControllerDecisions(byte broker) {
end:
    do
    /* LeadershipPolicy, without quorum commit: any ISR member can lead, also during a recovery election. */
    :: d_step {
        CAN_ELECT_DIRECTLY && CAN_ELECT && HAS(metadata.isr, broker) && metadata.leader != broker ->
        set_leader(broker);
        write_change()
    }

    /* QuorumElection. The ISR stays, unless the winner has left it. */
    :: d_step {
        IS_RECOVERING && CAN_ELECT && HAS(answered & COUNTED_ANSWERS, broker) && IS_ISR_QUORUM(ISR_VOTERS(broker)) ->
        if
        :: !HAS(metadata.isr, broker) -> set_only_member(broker)
        :: else
        fi;
        set_leader(broker);
        write_change()
    }

#ifndef FIXED_ISR
    :: d_step {
        !IS_RECOVERING && HAS(metadata.isr, broker) && metadata.leader != broker &&
            (SLOT_COUNT(metadata.isr) > metadata.k || HAS(metadata.leader_slot, broker)) ->
        metadata.isr = metadata.isr & ~BIT(broker);
        write_change()
    }
#endif

    /* RecoveryPolicy: the highest intact position leads. */
    :: d_step {
        IS_RECOVERY_ENABLED && IS_RECOVERING && CAN_ELECT && HAS(answered & CANDIDATES, broker) &&
            (IS_QUORUM(VOTERS(broker)) || HAS_ALL_COPIES(LOWER_VOTERS(broker))) ->
        admitted = admitted | BIT(broker);
        intact = intact | BIT(broker);
        set_only_member(broker);
        set_leader(broker);
        write_change()
    }

#ifdef FORCED_ELECTIONS
    /* An operator accepts the loss of what the winner lacks, after the old leader has stopped. The rest must survive. */
    :: d_step {
        IS_RECOVERING && CAN_ELECT && HAS(answered, broker) && !HAS_OLD_LEADER ->
        acknowledged = acknowledged & log[broker] & disk[broker];
        admitted = admitted | BIT(broker);
#ifdef NO_FORCED_READMISSION
        intact = intact | BIT(broker);
#else
        intact = BIT(broker);
        revoked = admitted & ~BIT(broker);
#endif
        set_only_member(broker);
        set_leader(broker);
        forced_epoch = metadata.epoch;
        write_change()
    }
#endif
    od
}
