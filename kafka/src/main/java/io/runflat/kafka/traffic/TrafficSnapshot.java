package io.runflat.kafka.traffic;

import java.util.Map;

/** A broker's byte counters. */
public record TrafficSnapshot(Counters topics, Counters clients, Counters users) {
    /**
     * @param byName the bytes since each name got its counter
     * @param unattributed the bytes that no counter has ever included
     * @param total all bytes since the start of the process
     */
    public record Counters(Map<String, ByteCounts> byName, ByteCounts unattributed, ByteCounts total) {}
}
