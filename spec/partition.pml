/* One partition with its controller and brokers, and the invariants over them. */

#include "state.h"
#include "controller.h"
#include "bypass.h"
#include "brokers.h"

#ifdef NO_INCOMPLETE_WINNER
#define LOSES_TO(loser, winner) \
    (disk_absent[loser] == disk_absent[winner] -> disk[loser] <= disk[winner] : disk_absent[winner] == 0)
#else
#define LOSES_TO(loser, winner) (disk[loser] <= disk[winner])
#endif

/* ReplicaSet.isConfirmedBy: the followers whose responses confirm the end of the log of `broker`. */
#ifdef NO_CONFIRMATION_QUORUM
#define CONFIRMATION_COUNT(broker) (COPIES(broker) - 1)
#else
#define CONFIRMATION_COUNT(broker) COPIES(broker)
#endif
#ifdef NO_REASSIGNMENT_CONFIRMATION
#define CONFIRMING_REPLICAS(broker) image[broker].isr
#else
#define CONFIRMING_REPLICAS(broker) COUNTED_REPLICAS(broker)
#endif
#ifdef NO_TARGET_CONFIRMATION
#define REQUIRED_CONFIRMATIONS(broker) (image[broker].rule == QUORUM -> 0 : REQUIRED_MEMBERS(broker))
#else
#define REQUIRED_CONFIRMATIONS(broker) REQUIRED_MEMBERS(broker)
#endif
#ifdef NO_SLOT_CONFIRMATION
#define CONFIRMED_COUNT(broker, set) SIZE(set)
#else
#define CONFIRMED_COUNT(broker, set) LEADER_COUNT(broker, set)
#endif
#define CAN_CONFIRM(broker, followers) (IS_LEADER(broker) && CONTAINS(followers, REQUIRED_CONFIRMATIONS(broker)) && \
    CONFIRMED_COUNT(broker, (followers) & image[broker].isr) >= CONFIRMATION_COUNT(broker) && \
    SIZE((followers) & CONFIRMING_REPLICAS(broker)) >= MIN(CONFIRMATION_COUNT(broker), SIZE(CONFIRMING_REPLICAS(broker))))

/* Whether `members` includes one of the ServingSets, so that a topic's deletion waits for one of them to apply it. */
#ifdef NO_FORMER_SERVERS
#define SERVING_VOTERS metadata.isr
#else
#define SERVING_VOTERS VOTER_SET
#endif
#ifdef NO_SERVING_QUORUMS
#define INCLUDES_SERVING_QUORUM(members) false
#else
#define INCLUDES_SERVING_QUORUM(members) (metadata.rule != ALL_MEMBERS && \
    (IS_RECOVERING || HAS(members, metadata.leader)) && SLOT_COUNT((members) & SERVING_VOTERS) >= QUORUM_SIZE(recovery_k))
#endif
#define INCLUDES_SERVING_SET(members) (metadata.isr != 0 && CONTAINS(members, metadata.isr) || INCLUDES_SERVING_QUORUM(members))

/* The invariants describe the next election, so they reach one leader and one power loss beyond the bounds. */
inline check_invariants() {
    FOR_EACH_BROKER(i) {
        /* P1, P2: the leader has a position after all acknowledged records. */
        assert(metadata.leader != i || CONTAINS(log[i], acknowledged));

        /* So has every replica that could win an election now. */
        voters = 0;
        FOR_EACH_BROKER(j) { voters = voters | (log[j] <= log[i] -> BIT(j) : 0) }
        assert(!HAS(metadata.isr, i) || metadata.rule != ALL_MEMBERS || CONTAINS(log[i], acknowledged));
        assert(!HAS(COUNTED_ANSWERS, i) || !IS_ISR_QUORUM(voters) || CONTAINS(log[i], acknowledged));

        /* So has every leader, deposed or not, whose followers could confirm the end of its log now. */
        voters = 0;
        FOR_EACH_BROKER(j) { voters = voters | (image[j].leader == i && image[j].epoch == image[i].epoch -> BIT(j) : 0) }
        assert(!CAN_CONFIRM(i, voters) || CONTAINS(log[i], acknowledged));

        /* P2: if the topic were deleted now, no leader could serve it with only brokers that the deletion need not await. */
        for (j : 0 .. BIT(BROKER_COUNT) - 1) {
            assert(!HAS(j, i) || !CONTAINS(voters, j) || !CAN_CONFIRM(i, j) || INCLUDES_SERVING_SET(j))
        }

        /* P6: if all brokers lost power now, no replica could win the recovery election without them. */
        voters = 0;
        FOR_EACH_BROKER(j) { voters = voters | (LOSES_TO(j, i) || !HAS(intact, j) -> BIT(j) : 0) }
        assert(!HAS(intact, i) || !IS_QUORUM(voters) || CONTAINS(disk[i], acknowledged));
#ifdef FORCED_ELECTIONS
        voters = 0;
        FOR_EACH_BROKER(j) { voters = voters | (LOSES_TO(j, i) -> BIT(j) : 0) }
        assert(!HAS(intact, i) || !HAS_ALL_COPIES(voters) || CONTAINS(disk[i], acknowledged));
#endif

#ifdef TAIL_JOIN
        assert(!HAS(complete, i) || (absent[i] | disk_absent[i]) == 0)
#endif
    }

#ifdef TAIL_JOIN
    /* P6: the data of each acknowledged record is on the disks of k slots, less the disk that is being repaired. */
    for (i : 0 .. MAX_LEADERS - 1) {
        voters = 0;
        FOR_EACH_BROKER(j) { voters = voters | (CONTAINS(disk[j] & ~disk_absent[j], RECORD(i)) -> BIT(j) : 0) }
        assert(!CONTAINS(acknowledged, RECORD(i)) || SLOT_COUNT(voters & admitted) + SIZE(unrepaired) >= recovery_k)
    }
#endif
}

/* Starts with all replicas in the ISR and subscribed to broker 0, whose marker they have synced. */
init {
    byte self;
    atomic {
        d_step {
            metadata.replicas = INITIAL_REPLICAS;
            metadata.isr = INITIAL_REPLICAS;
            metadata.k = MIN(INITIAL_K, SIZE(INITIAL_REPLICAS));
            recovery_k = metadata.k;
            update_commit_rule();
            FOR_EACH_BROKER(self) {
                log[self] = MARKER(0);
                disk[self] = MARKER(0);
                subscribed = subscribed | BIT(self) & INITIAL_REPLICAS & ~BIT(0);
                apply_current_image()
            }
            skip
        }
        run Controller();
        FOR_EACH_BROKER(self) {
            run ControllerDecisions(self);
            run Broker(self)
        }
    }
end:
    do
    :: d_step { acknowledged != 0 -> check_invariants(); skip }
    od
}
