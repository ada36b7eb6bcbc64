package io.runflat.replication.admission;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.PartitionError;
import io.runflat.replication.leader.Leader;
import io.runflat.replication.state.Ticker;

/** What happens to a batch now. */
sealed interface Decision {
    long NO_TIMESTAMP = AppendCallback.NO_TIMESTAMP;

    /** Outlasts a handover. */
    long SHORT_WAIT_MS = Leader.DRAIN_TIMEOUT_MS + 2 * Ticker.INTERVAL_MS;

    /** For a batch whose retry could be reordered, or would restart a search. Below the clients' request timeouts. */
    long LONG_WAIT_MS = 20_000;

    /** The Java producer's retry backoff, which a rejection would cost. */
    long PREDECESSOR_WAIT_MS = 100;

    static long readLogAppendTime(ByteBuf stored, int index) {
        return RecordBatches.hasLogAppendTime(stored, index)
                ? RecordBatches.getMaxTimestamp(stored, index)
                : NO_TIMESTAMP;
    }

    record Append(Leader leader) implements Decision {}

    /** The batch's content is in the log at {@code baseOffset}, and it succeeds when that is committed. */
    record Duplicate(Leader leader, long baseOffset, long logAppendTimeMs) implements Decision {}

    record Reject(PartitionError error) implements Decision {
        static final Reject NOT_LEADER = new Reject(PartitionError.NOT_LEADER_OR_FOLLOWER);
    }

    /** This replica does not lead; see {@link BatchForwarder}. */
    record Redirect() implements Decision {}

    /** The batch is held and decided again later. */
    enum Wait implements Decision {
        /** For an election that is imminent. */
        ELECTION,
        /** For memory. All later batches of the partition wait too, so that small ones cannot starve a large one. */
        MEMORY,
        /** For earlier batches of the same client that another broker may be forwarding. */
        FORWARDED_BATCHES,
        /** For the producer's evicted row to be read. */
        EVICTED_ROW,
        /** For the stored batch with the same sequences to be read. */
        STORED_BATCH,
        /** For a search of the log for a batch whose offset is not known. */
        LOG_SEARCH,
        /** For the offset at which such a search starts. */
        TIMESTAMP_LOOKUP,
        /** For the commit of the registration, or for the end of the producer's previous transaction. */
        TRANSACTION,
        /** For an earlier batch. Unlike the other reasons, this lets the connection's later batches pass. */
        PREDECESSOR
    }
}
