package io.runflat.simulator.cluster;

/** What a run may do to the cluster. Each seed enables a random subset. */
public enum FaultType {
    BROKER_CRASH,
    /** A crash or power loss in the middle of a file operation. */
    CRASH_DURING_IO,
    GRACEFUL_RESTART,
    PAUSE,
    /** One event loop of a node stops while the others run. */
    LOOP_STALL,
    /** Of any subset of the brokers and controllers. */
    POWER_LOSS,
    /** Of any subset of the wall clocks, in either direction. It also accompanies a power loss. */
    CLOCK_JUMP,
    CONTROLLER_CRASH,
    CONTROLLER_FAILOVER,
    NETWORK_PARTITION,
    /** One broker reaches the other brokers and the clients, but no controller. */
    CONTROLLER_ISOLATION,
    NETWORK_DELAY,
    /** Delay or loss of all that one broker sends. */
    BROKER_SLOWDOWN,
    CONNECTION_RESET,
    /** Delays, duplicates and replays of the brokers' requests to the controller. */
    CONTROL_REQUEST_DELAY,
    DISK_STALL,
    DISK_SLOWDOWN,
    IO_ERROR,
    SYNC_FAILURE,
    DISK_FULL,
    BIT_ROT,
    DISK_WIPE,
    DISK_ROLLBACK,
    /** A power loss of all nodes, a wipe or an old disk, right after a step of a tail join, a swap or a release. */
    JOIN_INTERRUPTION,
    TOPIC_RECREATION,
    LOG_TRIM,
    REASSIGNMENT,
    MIN_ISR_CHANGE,
    PREFERRED_ELECTION,
    COMMIT_RULE_CHANGE,
    /** A leader crashes while one ISR member lacks its last records, and perhaps just after the other was removed. */
    LAGGING_FAILOVER,
    /** The brokers of one rack crash for long enough to get substitutes in the other racks. Then a second may. */
    RACK_FAILURE
}
