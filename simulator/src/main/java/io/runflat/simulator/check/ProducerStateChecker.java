package io.runflat.simulator.check;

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

    /** Returns whether {@code partition} leads without state for the producer, and {@code batch} is not its first. */
    public static boolean isProducerUnknown(SimulatedBroker broker, Partition partition, ProducedBatch batch) {
        if (partition.checkLeader(Partition.ANY_EPOCH) != PartitionError.NONE) {
            return false;
        }
        ByteBuf bytes = Unpooled.wrappedBuffer(batch.bytes);
        List<PartitionLog> logs = broker.getLogs(partition.getId());
        return !logs.isEmpty()
                && logs.stream()
                        .allMatch(log ->
                                log.getProducerHistory().classifyBatch(bytes, 0) == ProducerHistory.UNKNOWN_PRODUCER);
    }
}
