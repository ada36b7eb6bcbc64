package io.runflat.simulator.check;

import static io.runflat.simulator.check.Violations.checkPromise;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ProducerHistory;
import java.util.List;

/** Detects lost producer state, which no error shows: a leader lets an unknown producer continue at any sequence. */
public final class ProducerStateChecker {
    private ProducerStateChecker() {}

    /**
     * Called when a producer sends its oldest unacknowledged batch to {@code broker}. If that broker leads without state
     * for the producer, it must be deposed, which the returned check tests when the response arrives.
     */
    public static Runnable startCheck(SimulatedBroker broker, ProducedBatch batch) {
        if (!batch.stream.isIdempotent() || batch.stream.maySkipSequences()) {
            return () -> {};
        }
        CommittedLog log = batch.stream.logs.getFirst();
        Partition partition = broker.findPartition(log.getPartitionId());
        if (partition == null || partition.isClosed() || !isProducerUnknown(broker, partition, batch)) {
            return () -> {};
        }
        int leaderEpoch = partition.getInfo().leaderEpoch();
        return () -> checkPromise(
                leaderEpoch < log.getLastEpoch(),
                "P3: %s is in sequence but its producer is unknown in epoch %d",
                batch,
                leaderEpoch);
    }

    /** Returns whether {@code partition} leads without state for the producer, and {@code batch} is not its first. */
    private static boolean isProducerUnknown(SimulatedBroker broker, Partition partition, ProducedBatch batch) {
        if (partition.checkLeader(Partition.ANY_EPOCH) != PartitionError.NONE) {
            return false;
        }
        ByteBuf bytes = Unpooled.wrappedBuffer(batch.wrapBytes());
        List<PartitionLog> logs = broker.getLogs(partition.getId());
        return !logs.isEmpty()
                && logs.stream()
                        .allMatch(log ->
                                log.getProducerHistory().classifyBatch(bytes, 0) == ProducerHistory.UNKNOWN_PRODUCER);
    }
}
