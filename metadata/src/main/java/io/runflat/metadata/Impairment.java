package io.runflat.metadata;

/**
 * Why a running broker is demoted: it loses its leaderships and leaves the ISRs. The order of the constants is the
 * stored format.
 */
public enum Impairment {
    /** Most of its peers see a much higher delay than the other links have. */
    SLOW_NETWORK,
    /** Its threads are paused or wait for a CPU much longer than those of the other brokers. */
    SLOW_PROCESS,
    /**
     * Its heartbeats arrive, but it cannot exchange messages with some live peers, or send large ones to the
     * controller.
     */
    UNREACHABLE_PEERS
}
