/* One partition with its controller and brokers, and the invariants over them. */

#include "state.h"
#include "controller.h"
#include "brokers.h"

#ifdef NO_INCOMPLETE_WINNER
#define LOSES_TO(loser, winner) \
    (disk_absent[loser] == disk_absent[winner] -> disk[loser] <= disk[winner] : disk_absent[winner] == 0)
#else
#define LOSES_TO(loser, winner) (disk[loser] <= disk[winner])
#endif

/* The invariants describe the next election, so they reach one leader and one power loss beyond the bounds. */
inline check_invariants() {
    FOR_EACH_BROKER(i) {
        /* P1, P2: every ISR member, and so every leader, has a position after all acknowledged records. */
        assert(!HAS(metadata.isr, i) || CONTAINS(log[i], acknowledged));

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
