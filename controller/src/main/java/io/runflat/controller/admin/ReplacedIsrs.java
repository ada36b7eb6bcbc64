package io.runflat.controller.admin;

import io.runflat.control.log.MetadataWriter;
import io.runflat.controller.broker.BrokerControl;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Removes each {@link MetadataRecord.ReplacedIsr} once its brokers can no longer serve as that ISR. */
public final class ReplacedIsrs {
    private final MetadataWriter writer;
    private final MetadataState state;
    private final BrokerControl brokers;
    private final Map<MetadataRecord.ReplacedIsr, ServingBarrier> barriers = new HashMap<>();

    public ReplacedIsrs(MetadataWriter writer, BrokerControl brokers) {
        this.writer = writer;
        this.state = writer.getState();
        this.brokers = brokers;
    }

    public void advanceTime(long elapsedMs) {
        barriers.keySet().removeIf(isr -> !isr.equals(state.getReplacedIsrs().get(isr.brokerIds())));
        barriers.values().forEach(barrier -> barrier.advanceTime(elapsedMs));
        for (var isr : List.copyOf(state.getReplacedIsrs().values())) {
            // Not the version of the record: an accepted loss of metadata skips the versions that follow it.
            ServingBarrier barrier = barriers.computeIfAbsent(
                    isr, _ -> new ServingBarrier(state, brokers, writer.getWrittenVersion(), List.of(isr.brokerIds())));
            if (barrier.isComplete()) {
                writer.writeRecord(new MetadataRecord.ReplacedIsrRemoval(isr.brokerIds()));
            }
        }
    }
}
