package io.runflat.server.status;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Two responses of one broker process. */
public record ActivityInterval(BrokerActivity start, BrokerActivity end) {
    /** Pairs the responses by broker ID. Omits a broker that is missing in either, or has restarted between them. */
    public static SortedMap<Integer, ActivityInterval> pairResponses(
            Map<Integer, BrokerActivity> starts, Map<Integer, BrokerActivity> ends) {
        SortedMap<Integer, ActivityInterval> intervals = new TreeMap<>();
        ends.forEach((brokerId, end) -> {
            BrokerActivity start = starts.get(brokerId);
            if (start != null && start.processId() == end.processId() && start.timeMs() < end.timeMs()) {
                intervals.put(brokerId, new ActivityInterval(start, end));
            }
        });
        return intervals;
    }

    double getSeconds() {
        return (end.timeMs() - start.timeMs()) / 1e3;
    }
}
