package io.runflat.metadata;

import io.runflat.common.WireTag;

/**
 * Why a running broker is demoted: it loses its leaderships and leaves the ISRs. The order of the constants is the
 * stored format.
 */
public enum Impairment {
    /** Most of its peers see a much higher delay than the other links have. */
    @WireTag(0)
    SLOW_NETWORK,
    /** Its threads are paused or wait for a CPU much longer than those of the other brokers. */
    @WireTag(1)
    SLOW_PROCESS,
    /**
     * Its heartbeats arrive, but it cannot exchange messages with some live peers, or send large ones to the
     * controller.
     */
    @WireTag(2)
    UNREACHABLE_PEERS
}
