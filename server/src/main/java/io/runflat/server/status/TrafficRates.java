package io.runflat.server.status;

import io.runflat.kafka.traffic.ByteCounts;
import io.runflat.kafka.traffic.TrafficSnapshot;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The byte rates of some brokers, with their busiest topics, client IDs and users. The components are JSON fields. */
public record TrafficRates(Rate total, Ranking topics, Ranking clients, Ranking users) {
    public record Rate(long producedBytesPerSecond, long fetchedBytesPerSecond) {}

    public record NamedRate(String name, long producedBytesPerSecond, long fetchedBytesPerSecond) {}

    /** {@code busiest} is in descending order of the sum of both rates. {@code other} is the remaining traffic. */
    public record Ranking(List<NamedRate> busiest, Rate other) {}

    /** Each ranking has at most {@code maxNameCount} names. */
    public static TrafficRates computeRates(Collection<ActivityInterval> intervals, int maxNameCount) {
        return new TrafficRates(
                computeTotal(intervals),
                rankNames(intervals, TrafficSnapshot::topics, maxNameCount),
                rankNames(intervals, TrafficSnapshot::clients, maxNameCount),
                rankNames(intervals, TrafficSnapshot::users, maxNameCount));
    }

    public static Rate computeTotal(Collection<ActivityInterval> intervals) {
        ByteCounts total = ByteCounts.ZERO;
        for (ActivityInterval interval : intervals) {
            ByteCounts start = interval.start().traffic().clients().total();
            ByteCounts end = interval.end().traffic().clients().total();
            total = total.addCounts(convertToRate(end.subtractCounts(start), interval));
        }
        return new Rate(total.producedBytes(), total.fetchedBytes());
    }

    private static Ranking rankNames(
            Collection<ActivityInterval> intervals,
            Function<TrafficSnapshot, TrafficSnapshot.Counters> getCounters,
            int maxNameCount) {
        Map<String, ByteCounts> ratesByName = new HashMap<>();
        ByteCounts other = ByteCounts.ZERO;
        for (ActivityInterval interval : intervals) {
            TrafficSnapshot.Counters start = getCounters.apply(interval.start().traffic());
            TrafficSnapshot.Counters end = getCounters.apply(interval.end().traffic());
            ByteCounts unnamed = end.total().subtractCounts(start.total());
            for (Map.Entry<String, ByteCounts> counter : end.byName().entrySet()) {
                ByteCounts increase = computeIncrease(
                        start.byName().getOrDefault(counter.getKey(), ByteCounts.ZERO), counter.getValue());
                unnamed = unnamed.subtractCounts(increase);
                ratesByName.merge(counter.getKey(), convertToRate(increase, interval), ByteCounts::addCounts);
            }
            other = other.addCounts(convertToRate(unnamed, interval));
        }
        List<Map.Entry<String, ByteCounts>> ranked = ratesByName.entrySet().stream()
                .filter(entry -> entry.getValue().getSum() > 0)
                .sorted(Comparator.<Map.Entry<String, ByteCounts>>comparingLong(
                                entry -> -entry.getValue().getSum())
                        .thenComparing(Map.Entry::getKey))
                .toList();
        other = ranked.stream().skip(maxNameCount).map(Map.Entry::getValue).reduce(other, ByteCounts::addCounts);
        return new Ranking(
                ranked.stream()
                        .limit(maxNameCount)
                        .map(entry -> new NamedRate(
                                entry.getKey(),
                                entry.getValue().producedBytes(),
                                entry.getValue().fetchedBytes()))
                        .toList(),
                new Rate(other.producedBytes(), other.fetchedBytes()));
    }

    /** A counter that has fallen was removed and has started again at 0. */
    private static ByteCounts computeIncrease(ByteCounts start, ByteCounts end) {
        ByteCounts increase = end.subtractCounts(start);
        return increase.producedBytes() < 0 || increase.fetchedBytes() < 0 ? end : increase;
    }

    private static ByteCounts convertToRate(ByteCounts counts, ActivityInterval interval) {
        return new ByteCounts(
                Math.round(counts.producedBytes() / interval.getSeconds()),
                Math.round(counts.fetchedBytes() / interval.getSeconds()));
    }
}
