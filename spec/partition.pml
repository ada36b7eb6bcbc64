/* One partition with its controller and brokers, and the invariants over them. */

#include "state.h"
#include "controller.h"
#include "brokers.h"

/* Both invariants describe the next election, so they reach one leader and one power loss beyond the bounds. */
inline check_invariants() {
    FOR_EACH_BROKER(i) {
        /* P1, P2: every ISR member, and so every leader, has all acknowledged records. */
        assert(!HAS(metadata.isr, i) || CONTAINS(log[i], acknowledged));

        /* P6: if all brokers lost power now, no replica could win the recovery election without them. */
        voters = 0;
        FOR_EACH_BROKER(j) { voters = voters | (disk[j] <= disk[i] || !HAS(intact, j) -> BIT(j) : 0) }
        assert(!HAS(intact, i) || !IS_QUORUM(voters) || CONTAINS(disk[i], acknowledged))
    }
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
