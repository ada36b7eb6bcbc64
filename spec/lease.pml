/*
 * The high watermark lease (HighWatermarkLease): a confirmation proves for a further DURATION ticks that no successor
 * has committed.
 *
 * One leader for each of three epochs. It assumes what partition.pml and reads.pml check: once a leader has a quorum
 * for its marker, no earlier leader gets a confirmation, or a quorum of its own.
 */

#define EPOCH_COUNT 3
#define DURATION 2

byte quorum_epoch; /* The highest epoch whose marker has had a quorum. */
bool has_quorum[EPOCH_COUNT];
bool has_committed[EPOCH_COUNT];
bool has_resigned[EPOCH_COUNT];
byte lease_ticks[EPOCH_COUNT];
byte wait_ticks[EPOCH_COUNT];

hidden byte i;

#ifdef NO_RESIGNATION_CHECK
#define HAS_RESIGNED(epoch) true
#else
#define HAS_RESIGNED(epoch) has_resigned[epoch]
#endif
#ifdef NO_PREDECESSOR_COMMIT
#define HAS_WAITED(epoch) true
#else
#define HAS_WAITED(epoch) has_committed[epoch]
#endif
#ifdef NO_EARLIER_LEASE_WAIT
#define MAY_COMMIT true
#else
#define MAY_COMMIT (self == 0 || wait_ticks[self] == 0 || HAS_RESIGNED(self - 1) && HAS_WAITED(self - 1))
#endif

proctype Leader(byte self) {
end:
    do
    :: d_step {
        !has_resigned[self] && !has_quorum[self] && quorum_epoch <= self ->
        has_quorum[self] = true;
        quorum_epoch = self;
        wait_ticks[self] = DURATION
    }
    :: d_step { !has_resigned[self] && has_quorum[self] && MAY_COMMIT -> has_committed[self] = true }
    :: d_step { !has_resigned[self] && quorum_epoch <= self -> lease_ticks[self] = DURATION }
    :: d_step { has_resigned[self] = true; lease_ticks[self] = 0 }

    /* A Fetch reports the high watermark as the end of the log. */
    :: d_step {
        has_committed[self] && lease_ticks[self] > 0 ->
        for (i : self + 1 .. EPOCH_COUNT - 1) { assert(!has_committed[i]) }
        skip
    }
    od
}

init {
    atomic { run Leader(0); run Leader(1); run Leader(2) }
end:
    do
    :: d_step {
        for (i : 0 .. EPOCH_COUNT - 1) {
            lease_ticks[i] = (lease_ticks[i] > 0 -> lease_ticks[i] - 1 : 0);
            wait_ticks[i] = (wait_ticks[i] > 0 -> wait_ticks[i] - 1 : 0)
        }
        skip
    }
    od
}
