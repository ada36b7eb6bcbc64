package io.runflat.metadata;

import io.runflat.common.WireTag;

/** Why a running broker is demoted: it loses its leaderships. An unreachable one also leaves the ISRs. */
public enum Impairment {
    /** Most of its links are late much more often than the others, in both directions. */
    @WireTag(0)
    SLOW_NETWORK,
    /** Only its peers see that delay, so its threads are paused or wait for a CPU. */
    @WireTag(1)
    SLOW_PROCESS,
    /**
     * Its heartbeats arrive, but it cannot exchange messages with some live peers, or send large ones to the
     * controller.
     */
    @WireTag(2)
    UNREACHABLE_PEERS
}
