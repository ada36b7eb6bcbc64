package io.runflat.simulator.check;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ProducerHistory;
import java.util.List;

/** Detects lost producer state on any replica, before an election lets a client see it. */
public final class ProducerStateChecker {
    private ProducerStateChecker() {}

    /**
     * Called when a producer sends its oldest unacknowledged batch. Each replica that has committed the producer's
     * earlier batches must know the producer or have a page for it, because it may lead next. One that has lost the row
     * with one of {@code corruptPages} must instead report the batches as forgotten.
     */
    public static void checkReplicas(
            List<SimulatedBroker> brokers, CorruptProducerPages corruptPages, ProducedBatch batch) {
        BatchStream stream = batch.stream;
        if (!stream.isIdempotent() || stream.maySkipSequences()) {
            return;
        }
        PartitionId partitionId = stream.logs.getFirst().getPartitionId();
        ByteBuf bytes = Unpooled.wrappedBuffer(batch.wrapBytes());
        long producerId = RecordBatches.getProducerId(bytes, 0);
        for (SimulatedBroker broker : brokers) {
            for (PartitionLog log : broker.getLogs(partitionId)) {
                ProducerHistory producers = log.getProducerHistory();
                if (log.getCommittedOffset() < stream.committedEndOffset
                        || producers.classifyBatch(bytes, 0) != ProducerHistory.UNKNOWN_PRODUCER
                        || producers.mayHaveEvictedBatches(producerId)) {
                    continue;
                }
                checkPromise(
                        corruptPages.mayHaveLostRow(broker, log, producerId, stream.committedEndOffset),
                        "P3: %s is in sequence, but %s does not know its producer at committed offset %d",
                        batch,
                        broker,
                        log.getCommittedOffset());
                checkPromise(
                        producers.findExpiredEndOffset(producerId) >= stream.committedEndOffset,
                        "P3: %s lost the producer of %s with a corrupt page, but its expired end offset %d is below %d",
                        broker,
                        batch,
                        producers.findExpiredEndOffset(producerId),
                        stream.committedEndOffset);
                CodeProbes.recordHit("check.producer_of_corrupt_page");
            }
        }
    }
}
