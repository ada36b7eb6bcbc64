/*
 * The order of producers without idempotence on one partition with three brokers (Ingress, Succession,
 * HandoverBarrier, ForwardingFlush, ForwardingQueue).
 *
 * - Replication is one log. An election truncates any uncommitted suffix, and only the current leader appends.
 * - A client has one FIFO connection per broker and pipelines without a limit. Like librdkafka with retries=0, it
 *   retries only NOT_LEADER_OR_FOLLOWER.
 * - Every step can be delayed without a limit, which covers pauses and cuts. A flush can time out or skip unread input
 *   at any time, and any inheritance can fail, which covers the crash of a leader.
 * - ORDINARY has none of these faults, and asserts that no batch is refused.
 * - An election is announced if its winner reads nothing until it has applied it. A winner may never apply it.
 * - Other partitions, memory limits, order announcements and the expiry of former leaders are absent.
 *
 * Assumptions, each after the definition that removes it:
 * LATE_BATCH      A broker that answers a flush has received the earlier batches of the held batch's producer.
 * LATE_RETURN     A re-elected broker that has missed no flush has received the batches sent to it before.
 * STALE_METADATA  A client adopts only a leader whose successor has not applied its election.
 */

#ifndef CLIENT_COUNT
#define CLIENT_COUNT 1
#endif
#ifndef MAX_ATTEMPTS
#define MAX_ATTEMPTS 3
#endif
#ifndef MAX_MOVES
#define MAX_MOVES 3
#endif
#define BROKER_COUNT 3
#define NOT_LISTED 7

/* QUEUED includes the link from the receiver to the leader. */
mtype = { IN_TRANSIT, UNREAD, QUEUED, HELD, APPENDED, DONE };

typedef Attempt {
    mtype state;
    unsigned client : 1;
    unsigned record : 3;
    unsigned receiver : 2;
    unsigned ingressEpoch : 3;
    unsigned flushedBrokers : 3;
    unsigned followsElection : 1;
    unsigned hasMissedFlush : 1;
    unsigned isAmbiguous : 1;
    unsigned hasOldConnection : 1;
    unsigned wasAppended : 1;
    unsigned needsRetry : 1
};

/* Attempts are indexed in the order of their sending. */
Attempt attempts[MAX_ATTEMPTS];
byte attemptCount;
byte clientEpoch[CLIENT_COUNT] = 1;

/* The controller's metadata. */
byte epoch = 1;
byte leaderByEpoch[MAX_MOVES + 2];

/* The brokers. An ingress epoch of 0 stands for none. Connections are indexed by client * BROKER_COUNT + receiver. */
byte ingressEpoch[BROKER_COUNT];
bool refusesAmbiguousInput[BROKER_COUNT];
bool hasSkippedElection[BROKER_COUNT];
byte orderedEpoch[CLIENT_COUNT * BROKER_COUNT];

/* The FormerLeaders of the last leader that has applied its election. */
byte minEpoch[BROKER_COUNT] = NOT_LISTED;
bool isElectionAnnounced, hasPredecessorApplied;

/* Each log entry is an attempt index. */
byte logAttempts[MAX_ATTEMPTS];
byte logLength;
byte committedLength;

/* Always false. They name the violated assertion in the output. */
bit ATTEMPT_REORDERED, RECORD_REORDERED, RECORD_STORED_TWICE, ORDINARY_HANDOVER_REFUSES_BATCH, DEADLOCK;

/* Temporary within one step. */
byte selected, peer, index, logIndex;
bool isBlocked, isStored, hasFault;

#define leader leaderByEpoch[epoch]
#define batch attempts[selected]
#define other attempts[index]
#define getConnection(attempt) (attempt.client * BROKER_COUNT + attempt.receiver)
#define hasLeaderApplied (ingressEpoch[leader] == epoch)
#define isInput(attempt) (attempt.state == IN_TRANSIT || attempt.state == UNREAD)
#define isPending(attempt) (attempt.state == QUEUED || attempt.state == HELD)
#define isOrdered (orderedEpoch[getConnection(batch)] == batch.ingressEpoch)

/* Sets isBlocked to whether the attempt at any index satisfies condition. */
#define findBlocker(condition) \
    isBlocked = false; for (index : 0 .. attemptCount - 1) { isBlocked = isBlocked || (condition) }
#define isPredecessor (index < selected && getConnection(other) == getConnection(batch))

inline completeBatch() {
    batch.state = DONE;
    batch.receiver = 0;
    batch.ingressEpoch = 0;
    batch.flushedBrokers = 0;
    batch.hasMissedFlush = false;
    batch.isAmbiguous = false;
    batch.hasOldConnection = false;
    batch.wasAppended = false
}

/* IncomingBatch.rejectBatch and ProduceOperation.requireCountedRetry avoid the error that the client would retry. */
inline refuseBatch() {
#ifdef ORDINARY
    assert(ORDINARY_HANDOVER_REFUSES_BATCH);
#endif
#if defined(NOT_LEADER_AFTER_APPEND)
    batch.needsRetry = batch.wasAppended;
#elif defined(NOT_LEADER_BEFORE_APPEND)
    batch.needsRetry = !batch.wasAppended;
#endif
    completeBatch()
}

/* Sets isStored, and logIndex if it is true. */
inline findPosition() {
    logIndex = 0;
    do
    :: logIndex < logLength && logAttempts[logIndex] != selected -> logIndex++
    :: else -> break
    od;
    isStored = logIndex < logLength
}

inline sendAttempt(clientIndex, recordIndex) {
    attempts[attemptCount].state = IN_TRANSIT;
    attempts[attemptCount].client = clientIndex;
    attempts[attemptCount].record = recordIndex;
    attempts[attemptCount].receiver = leaderByEpoch[clientEpoch[clientIndex]];
    attempts[attemptCount].followsElection = clientEpoch[clientIndex] == epoch && !hasLeaderApplied;
    attemptCount++
}

inline deliverBatch() {
    findBlocker(isPredecessor && other.state == IN_TRANSIT);
    batch.state = (isBlocked -> IN_TRANSIT : UNREAD);
    batch.followsElection = batch.followsElection && isBlocked
}

/* Ingress.assignEpoch and Succession.mayBeElected. */
inline readBatch() {
    findBlocker(isPredecessor && isInput(other));
    if
    :: !isBlocked && !(batch.receiver == leader && !hasLeaderApplied && isElectionAnnounced) ->
        batch.state = QUEUED;
        batch.ingressEpoch = ingressEpoch[batch.receiver]
    :: else
    fi
}

/* Ingress.mayBeOvertaken. */
#define mayBeOvertaken (batch.ingressEpoch == 0 || batch.hasMissedFlush || batch.hasOldConnection \
    || (batch.isAmbiguous \
        && (refusesAmbiguousInput[batch.receiver] || batch.ingressEpoch < ingressEpoch[batch.receiver])))

inline forwardBatch() {
    findBlocker(isPredecessor && other.state == QUEUED);
    findPosition();
#ifdef NO_POSITION_CHECK
    isStored = false;
#endif
    if
    :: !isBlocked && mayBeOvertaken -> refuseBatch()
    :: !isBlocked && !mayBeOvertaken -> batch.state = (isStored -> APPENDED : HELD)
    :: else
    fi
}

#ifdef NO_FLUSH
#define needsFlush(broker) false
#else
#define needsFlush(broker) (broker != batch.receiver && minEpoch[broker] < batch.ingressEpoch && !isOrdered \
    && !(batch.flushedBrokers & (1 << broker)))
#endif
#define isFenced (batch.ingressEpoch < minEpoch[batch.receiver])

/* Sets isBlocked unless the batch is the first pending one of its connection, and needs a flush of peer. */
inline checkFlushNeeded() {
    findBlocker(isPredecessor && isPending(other));
    isBlocked = isBlocked || isFenced || !needsFlush(peer)
}

#ifdef FLUSH_AWAITS_ALL
#define isBelowFlush true
#else
#define isBelowFlush (other.ingressEpoch < batch.ingressEpoch)
#endif
#ifdef NO_COMMIT_WAIT
#define isIncomplete(attempt) isPending(attempt)
#else
#define isIncomplete(attempt) (isPending(attempt) || attempt.state == APPENDED)
#endif

/* ForwardingFlush. With hasFault, it skips the unread input. */
inline answerFlush() {
    checkFlushNeeded();
    for (index : 0 .. attemptCount - 1) {
        isBlocked = isBlocked || (other.receiver == peer && (
#ifndef LATE_BATCH
            (other.state == IN_TRANSIT && index < selected && other.client == batch.client) ||
#endif
            (other.state == UNREAD && !hasFault && ingressEpoch[peer] < batch.ingressEpoch) ||
            (isIncomplete(other) && isBelowFlush)))
    };
    if
    :: !isBlocked ->
        batch.flushedBrokers = batch.flushedBrokers | (1 << peer);
#ifndef NO_MISSED_FLUSH_CHECK
        for (index : 0 .. attemptCount - 1) {
            other.hasMissedFlush = other.hasMissedFlush ||
                (other.receiver == peer && other.state == UNREAD && ingressEpoch[peer] < batch.ingressEpoch)
        };
#endif
#ifndef NO_AMBIGUITY_AT_FLUSH
        refusesAmbiguousInput[peer] = refusesAmbiguousInput[peer] || ingressEpoch[peer] >= batch.ingressEpoch
#endif
    :: else
    fi
}

inline expireFlush() {
    checkFlushNeeded();
    if
    :: !isBlocked ->
#ifdef NO_TIMEOUT_FENCE
        batch.flushedBrokers = batch.flushedBrokers | (1 << peer)
#else
        minEpoch[peer] = epoch;
#ifndef NO_AMBIGUITY_AT_FENCE
        refusesAmbiguousInput[peer] = refusesAmbiguousInput[peer] || peer == leader
#endif
#endif
    :: else
    fi
}

inline appendBatch() {
    for (logIndex : 0 .. logLength - 1) {
        assert(attempts[logAttempts[logIndex]].record != batch.record || RECORD_STORED_TWICE)
    };
    logAttempts[logLength] = selected;
    logLength++;
#ifdef AMBIGUOUS_BATCH_ORDERS
    orderedEpoch[getConnection(batch)] = batch.ingressEpoch;
#else
    orderedEpoch[getConnection(batch)] = (batch.isAmbiguous -> orderedEpoch[getConnection(batch)] : batch.ingressEpoch);
#endif
    batch.state = APPENDED;
#if defined(NOT_LEADER_AFTER_APPEND) || defined(NOT_LEADER_BEFORE_APPEND)
    batch.wasAppended = true;
#endif
    batch.flushedBrokers = 0
}

/* HandoverBarrier.checkBatch. Only the receiver knows whether a batch may be overtaken. */
#define mustRefuse (isFenced || (batch.receiver == leader && mayBeOvertaken))

inline decideBatch() {
    findBlocker(isPredecessor && isPending(other));
    if
    :: !isBlocked && mustRefuse -> refuseBatch()
    :: !isBlocked && !mustRefuse && !needsFlush(0) && !needsFlush(1) && !needsFlush(2) -> appendBatch()
    :: else -> isBlocked = true
    fi
}

inline acknowledgeBatch() {
    findPosition();
    for (index : 0 .. logIndex - 1) {
        assert(logAttempts[index] < selected || attempts[logAttempts[index]].client != batch.client
            || ATTEMPT_REORDERED);
        assert(attempts[logAttempts[index]].record < batch.record
            || attempts[logAttempts[index]].client != batch.client || RECORD_REORDERED)
    };
    committedLength = (committedLength > logIndex -> committedLength : logIndex + 1);
    completeBatch()
}

/* Ingress.startEpoch and inheritFormerLeaders. With hasFault, the predecessor does not answer. */
#define hasLostList (hasFault || !hasPredecessorApplied)
#define wasLeader (ingressEpoch[leader] > 0 || hasSkippedElection[leader])
#define mayHaveMissedFlush (wasLeader && minEpoch[leader] > ingressEpoch[leader])

inline applyElection() {
    for (index : 0 .. BROKER_COUNT - 1) {
#ifdef NO_DEFAULT_FENCE
        minEpoch[index] = (hasLostList && ingressEpoch[index] > 0 -> 1 : minEpoch[index])
#else
        minEpoch[index] = (hasLostList -> NOT_LISTED : minEpoch[index])
#endif
    };
    for (index : 0 .. attemptCount - 1) {
        if
        :: other.receiver == leader && isInput(other) ->
#ifndef NO_EARLIER_AMBIGUITY
            other.hasMissedFlush = other.hasMissedFlush || other.isAmbiguous;
#endif
            other.isAmbiguous = wasLeader && other.state == UNREAD;
#ifndef NO_CLOSE_AFTER_FENCE
            other.hasOldConnection = other.hasOldConnection || mayHaveMissedFlush
#endif
        :: else
        fi
    };
#ifdef NO_INGRESS_FENCE
    isElectionAnnounced = true;
#endif
    refusesAmbiguousInput[leader] = !wasLeader || mayHaveMissedFlush || !isElectionAnnounced;
    minEpoch[leader] = (refusesAmbiguousInput[leader] -> epoch : minEpoch[leader]);
    ingressEpoch[leader] = epoch;
    hasSkippedElection[leader] = false;
    isElectionAnnounced = false;
    hasPredecessorApplied = false
}

/* Sets isBlocked if an assumption excludes the application of the election now. */
inline checkReturn() {
#ifdef LATE_RETURN
    isBlocked = false
#else
    findBlocker(other.state == IN_TRANSIT && other.receiver == leader && !other.followsElection);
    isBlocked = isBlocked && !(wasLeader && (hasLostList || mayHaveMissedFlush))
#endif
}

inline electLeader() {
    hasPredecessorApplied = hasLeaderApplied;
#ifndef NO_SKIPPED_ELECTION_CHECK
    hasSkippedElection[leader] = !hasLeaderApplied;
#endif
#ifndef NO_AMBIGUITY_AT_RESIGNATION
    refusesAmbiguousInput[leader] = true;
#endif
    epoch++;
    leader = peer;
    for (index : logLength .. MAX_ATTEMPTS - 1) { logAttempts[index] = 0 };
    for (index : 0 .. attemptCount - 1) {
        other.flushedBrokers = 0;
        other.followsElection = false;
        other.state = (other.state == HELD || other.state == APPENDED -> QUEUED : other.state)
    }
}

#define selectBroker if :: peer = 0 :: peer = 1 :: peer = 2 fi
#define selectTarget if :: peer = (leader + 1) % BROKER_COUNT :: epoch > 1 -> peer = (leader + 2) % BROKER_COUNT fi
#define truncateLog do :: logLength > committedLength -> logLength-- :: break od; skip
#ifdef ORDINARY
#define selectFault skip
#else
#define selectFault if :: hasFault = true :: skip fi
#endif

inline refreshMetadata(clientIndex) {
#if defined(STALE_METADATA)
    clientEpoch[clientIndex]++
#elif defined(ORDINARY)
    clientEpoch[clientIndex] = epoch
#else
    if
    :: clientEpoch[clientIndex] = epoch
    :: !hasLeaderApplied -> clientEpoch[clientIndex] = epoch - 1
    fi
#endif
}

/* Asserts that an incomplete attempt can advance without a timeout, a new attempt or another election. */
inline checkProgress() {
    findBlocker(isInput(other) || other.state == QUEUED || other.state == APPENDED);
    canAdvance = isBlocked;
    findBlocker(other.state == HELD);
    canAdvance = canAdvance || !isBlocked;
    /* The first step that is not blocked is an ordinary transition, and ends both loops. */
    selected = 0;
    do
    :: !canAdvance && selected < attemptCount && batch.state == HELD ->
        decideBatch();
        canAdvance = !isBlocked;
        peer = 0;
        do
        :: !canAdvance && peer < BROKER_COUNT -> answerFlush(); canAdvance = !isBlocked; peer++
        :: else -> break
        od;
        selected++
    :: !canAdvance && selected < attemptCount && batch.state != HELD -> selected++
    :: else -> break
    od;
    assert(canAdvance || DEADLOCK);
    canAdvance = false
}

/* Merges states that differ only in values that no later step reads. */
inline normalizeState() {
    if
    :: attemptCount == MAX_ATTEMPTS ->
        for (index : 0 .. CLIENT_COUNT * BROKER_COUNT - 1) {
            isBlocked = false;
            for (selected : 0 .. MAX_ATTEMPTS - 1) {
                isBlocked = isBlocked || (batch.state != DONE && getConnection(batch) == index)
            };
            orderedEpoch[index] = (isBlocked -> orderedEpoch[index] : 0)
        };
        for (index : 1 .. epoch - 2) { leaderByEpoch[index] = 0 }
    :: else
    fi;
    hasWork = attemptCount < MAX_ATTEMPTS;
    for (index : 0 .. attemptCount - 1) { hasWork = hasWork || other.state != DONE };
    selected = 0; peer = 0; index = 0; logIndex = 0; isBlocked = false; isStored = false; hasFault = false
}

#define runStep(step) d_step { step; skip }

active proctype runPartition() {
    bool canAdvance, hasWork = true;
    atomic { ingressEpoch[0] = 1; minEpoch[0] = 1 };
end:
    do
    :: atomic {
        hasWork;
        if
        :: attemptCount < MAX_ATTEMPTS -> sendAttempt(0, attemptCount)
#if CLIENT_COUNT > 1
        :: attemptCount > 0 && attemptCount < MAX_ATTEMPTS -> sendAttempt(1, attemptCount)
        :: attemptCount < MAX_ATTEMPTS && clientEpoch[1] < epoch -> refreshMetadata(1)
#endif
        :: attemptCount < MAX_ATTEMPTS && clientEpoch[0] < epoch -> refreshMetadata(0)
        :: !hasLeaderApplied ->
            selectFault;
            runStep(checkReturn());
            if
            :: !isBlocked -> runStep(applyElection())
            :: else
            fi
        :: epoch <= MAX_MOVES ->
            selectTarget;
#ifdef ORDINARY
            /* The target is prepared, and no batch reaches it between that and its election. */
            runStep(findBlocker(isInput(other) && other.receiver == peer));
            isBlocked = isBlocked || !hasLeaderApplied;
#endif
            selectFault;
            if
            :: !isBlocked ->
                isElectionAnnounced = !hasFault;
                truncateLog;
                runStep(electLeader());
#ifdef ORDINARY
                runStep(applyElection())
#endif
            :: else
            fi
        :: attemptCount > 0 ->
            do :: selected < attemptCount - 1 -> selected++ :: break od;
            if
            :: batch.state == IN_TRANSIT -> runStep(deliverBatch())
            :: batch.state == UNREAD -> runStep(readBatch())
            :: batch.state == QUEUED && hasLeaderApplied -> runStep(forwardBatch())
            :: batch.state == HELD -> runStep(decideBatch())
            :: batch.state == HELD -> selectBroker; selectFault; runStep(answerFlush())
            :: batch.state == APPENDED -> runStep(acknowledgeBatch())
#ifndef ORDINARY
            :: batch.state == HELD -> selectBroker; runStep(expireFlush())
            /* The receiver's timeout, or a lost result. */
            :: batch.state == QUEUED || batch.state == APPENDED -> refuseBatch()
#endif
            :: batch.needsRetry && attemptCount < MAX_ATTEMPTS ->
                batch.needsRetry = false;
                sendAttempt(batch.client, batch.record)
            :: else
            fi
        :: runStep(checkProgress())
        fi;
        runStep(normalizeState())
    }
    od
}
