package io.runflat.kafka.connection;

import io.runflat.common.LatencyHistogram;
import io.runflat.kafka.traffic.TrafficMeter;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** The request statistics of a broker. Recording neither waits for another request nor allocates. Thread-safe. */
public final class RequestMetrics {
    private final Map<ApiKeys, LatencyHistogram> requestLatencies = new EnumMap<>(ApiKeys.class);
    private final Map<Errors, LongAdder> produceErrorCounts = new EnumMap<>(Errors.class);
    private final LatencyHistogram commitLatency = new LatencyHistogram();
    private final LongAdder producedBytes = new LongAdder();
    private final LongAdder fetchedBytes = new LongAdder();
    private final TrafficMeter traffic = new TrafficMeter();

    public RequestMetrics() {
        for (ApiKeys key : ApiKeys.values()) {
            requestLatencies.put(key, new LatencyHistogram());
        }
        for (Errors error : Errors.values()) {
            produceErrorCounts.put(error, new LongAdder());
        }
    }

    /** Records that all batches of one request for one shard have committed. */
    public void recordCommit(long latencyNanos) {
        commitLatency.recordNanos(latencyNanos);
    }

    public void recordProducedBytes(int byteCount) {
        producedBytes.add(byteCount);
    }

    public void recordProduceError(Errors error) {
        Objects.requireNonNull(produceErrorCounts.get(error)).increment();
    }

    /** Visits the APIs that have had a request, by name. */
    public void forEachRequestLatency(BiConsumer<String, LatencyHistogram> visitor) {
        requestLatencies.forEach((key, histogram) -> {
            if (key == ApiKeys.PRODUCE || key == ApiKeys.FETCH || histogram.getSumNanos() > 0) {
                visitor.accept(key.name, histogram);
            }
        });
    }

    /**
     * Visits the errors that have occurred, by name. A few are visited at 0, so that a rate includes their first burst.
     */
    public void forEachProduceError(BiConsumer<String, Long> visitor) {
        produceErrorCounts.forEach((error, count) -> {
            boolean isAlwaysVisited = switch (error) {
                case NOT_LEADER_OR_FOLLOWER,
                        NOT_ENOUGH_REPLICAS,
                        NOT_ENOUGH_REPLICAS_AFTER_APPEND,
                        REQUEST_TIMED_OUT,
                        KAFKA_STORAGE_ERROR -> true;
                default -> false;
            };
            if (isAlwaysVisited || count.sum() > 0) {
                visitor.accept(error.name(), count.sum());
            }
        });
    }

    public TrafficMeter getTraffic() {
        return traffic;
    }

    public LatencyHistogram getProduceLatency() {
        return Objects.requireNonNull(requestLatencies.get(ApiKeys.PRODUCE));
    }

    public LatencyHistogram getCommitLatency() {
        return commitLatency;
    }

    public long getProducedBytes() {
        return producedBytes.sum();
    }

    public long getFetchedBytes() {
        return fetchedBytes.sum();
    }

    void recordRequest(ApiKeys key, long latencyNanos) {
        Objects.requireNonNull(requestLatencies.get(key)).recordNanos(latencyNanos);
    }

    void recordFetchedBytes(int byteCount) {
        fetchedBytes.add(byteCount);
    }
}
