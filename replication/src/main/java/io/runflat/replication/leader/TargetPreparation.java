package io.runflat.replication.leader;

/** Has the target of a handover read the batches that clients have sent it as a former leader. */
@FunctionalInterface
public interface TargetPreparation {
    enum State {
        PENDING,
        /** Pending, and the target is a former leader, which may have a backlog. */
        READING_INPUT,
        /** Also after a failure. */
        ENDED
    }

    /** Starts the preparation for the current partition epoch, unless it has started. */
    State prepareTarget();
}
