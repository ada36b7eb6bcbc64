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
    /** It reaches the controller, but cannot exchange messages with some peers that do too. */
    UNREACHABLE_PEERS
}
