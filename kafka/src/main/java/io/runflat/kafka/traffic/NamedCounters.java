package io.runflat.kafka.traffic;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * The counters of at most {@value #MAX_NAME_COUNT} names. A counter only rises until it is removed. Not thread-safe.
 *
 * <p>A name with 1/{@value #MAX_NAME_COUNT} of an interval's bytes, and at least {@value #MIN_REPLACING_BYTES}, always
 * gets a counter. A lighter one gets only a free one, so that many light names do not create new series at each scrape.
 */
final class NamedCounters {
    static final int MAX_NAME_COUNT = 500;
    static final long IDLE_TIMEOUT_MS = TimeUnit.MINUTES.toMillis(15);
    private static final long MIN_REPLACING_BYTES = 16 * 1024;

    private record Counter(String name, ByteCounts counts, long lastActiveMs, long lastIntervalBytes) {}

    private final Map<String, Counter> counters = new HashMap<>();
    private ByteCounts unattributed = ByteCounts.ZERO;
    private ByteCounts total = ByteCounts.ZERO;

    /** Adds the bytes since the previous call. {@code intervalTotal} includes those that {@code byName} lacks. */
    TrafficSnapshot.Counters addInterval(Map<String, ByteCounts> byName, ByteCounts intervalTotal, long nowMs) {
        total = total.addCounts(intervalTotal);
        unattributed = unattributed.addCounts(intervalTotal);
        List<Map.Entry<String, ByteCounts>> newNames = byName.entrySet().stream()
                .filter(entry -> !counters.containsKey(entry.getKey()))
                .sorted(Comparator.comparingLong(entry -> -entry.getValue().getSum()))
                .limit(MAX_NAME_COUNT)
                .toList();
        byName.forEach((name, counts) -> {
            if (counters.containsKey(name)) {
                attributeBytes(name, counts, nowMs);
            }
        });
        counters.values().removeIf(counter -> nowMs - counter.lastActiveMs() > IDLE_TIMEOUT_MS);
        addNames(newNames, Math.max(MIN_REPLACING_BYTES, intervalTotal.getSum() / MAX_NAME_COUNT), byName, nowMs);
        return new TrafficSnapshot.Counters(
                counters.values().stream().collect(Collectors.toUnmodifiableMap(Counter::name, Counter::counts)),
                unattributed,
                total);
    }

    /** {@code newNames} has the heaviest first. */
    private void addNames(
            List<Map.Entry<String, ByteCounts>> newNames,
            long minReplacingBytes,
            Map<String, ByteCounts> byName,
            long nowMs) {
        Queue<Counter> replaceable = counters.values().stream()
                .filter(counter ->
                        byName.getOrDefault(counter.name(), ByteCounts.ZERO).getSum() < minReplacingBytes)
                .sorted(Comparator.comparingLong(Counter::lastActiveMs).thenComparingLong(Counter::lastIntervalBytes))
                .collect(Collectors.toCollection(ArrayDeque::new));
        for (Map.Entry<String, ByteCounts> entry : newNames) {
            if (counters.size() == MAX_NAME_COUNT) {
                if (entry.getValue().getSum() < minReplacingBytes || replaceable.isEmpty()) {
                    return;
                }
                counters.remove(replaceable.remove().name());
            }
            attributeBytes(entry.getKey(), entry.getValue(), nowMs);
        }
    }

    private void attributeBytes(String name, ByteCounts counts, long nowMs) {
        Counter previous = counters.get(name);
        ByteCounts sum = previous == null ? counts : previous.counts().addCounts(counts);
        counters.put(name, new Counter(name, sum, nowMs, counts.getSum()));
        unattributed = unattributed.subtractCounts(counts);
    }
}
