package io.runflat.server.metrics;

import io.runflat.common.Clock;
import io.runflat.common.LatencyHistogram;
import io.runflat.control.log.LogSummary;
import io.runflat.control.log.MetadataLog;
import io.runflat.control.log.MetadataLog.Position;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Times the commits of a controller's own entries. Owned by the controller's loop, except for collection. */
final class MeteredMetadataLog implements MetadataLog, MetricSource {
    private final MetadataLog delegate;
    private final Clock clock;
    private final LatencyHistogram latencies = new LatencyHistogram();
    /** The append times of the uncommitted entries of {@link #appendTerm}, which commit in this order. */
    private final Queue<Long> appendTimesNanos = new ConcurrentLinkedQueue<>();

    private long appendTerm;

    MeteredMetadataLog(MetadataLog delegate, Clock clock) {
        this.delegate = delegate;
        this.clock = clock;
    }

    @Override
    public void collectMetrics(Scrape scrape) {
        Long oldestNanos = appendTimesNanos.peek();
        scrape.addHistogram(Metric.METADATA_COMMIT_DURATION_SECONDS, latencies);
        scrape.addValue(
                Metric.METADATA_OLDEST_UNCOMMITTED_AGE_SECONDS,
                oldestNanos == null ? 0 : Scrape.toSeconds(clock.getMonotonicNanos() - oldestNanos));
    }

    @Override
    public void start(Listener listener) {
        delegate.start(new Listener() {
            @Override
            public void onCommit(Position position, byte[] entry) {
                if (position.term() == appendTerm && !appendTimesNanos.isEmpty()) {
                    latencies.recordNanos(clock.getMonotonicNanos() - appendTimesNanos.remove());
                }
                listener.onCommit(position, entry);
            }

            @Override
            public void onSnapshot(Position position, byte[] snapshot) {
                listener.onSnapshot(position, snapshot);
            }

            @Override
            public byte[] createSnapshot() {
                return listener.createSnapshot();
            }

            @Override
            public void onLeaderChange(long term, int leaderNodeId) {
                if (term != appendTerm || leaderNodeId == NO_LEADER) {
                    appendTimesNanos.clear();
                }
                listener.onLeaderChange(term, leaderNodeId);
            }

            @Override
            public void onRedundancyChange() {
                listener.onRedundancyChange();
            }
        });
    }

    @Override
    public void append(long term, byte[] entry) {
        recordAppend(term);
        delegate.append(term, entry);
    }

    private void recordAppend(long term) {
        appendTerm = term;
        appendTimesNanos.add(clock.getMonotonicNanos());
    }

    @Override
    public void addBrokerReport(BrokerReport report) {
        delegate.addBrokerReport(report);
    }

    @Override
    public void publishSummary(LogSummary summary) {
        delegate.publishSummary(summary);
    }

    @Override
    public long getRedundantIndex(long term) {
        return delegate.getRedundantIndex(term);
    }

    @Override
    public long getQuorumAgeNanos(long term) {
        return delegate.getQuorumAgeNanos(term);
    }

    @Override
    public int getSupportedClusterVersion() {
        return delegate.getSupportedClusterVersion();
    }

    @Override
    public Map<Integer, Long> getMatchIndexes() {
        return delegate.getMatchIndexes();
    }

    @Override
    public List<Integer> getConfiguredVoterIds(int nodeId) {
        return delegate.getConfiguredVoterIds(nodeId);
    }

    @Override
    public List<Integer> listFollowersAt(long term, long index) {
        return delegate.listFollowersAt(term, index);
    }

    @Override
    public @Nullable Set<Integer> findStableVoterIds() {
        return delegate.findStableVoterIds();
    }

    @Override
    public void changeVoters(long term, Set<Integer> currentIds, Set<Integer> targetIds) {
        delegate.changeVoters(term, currentIds, targetIds);
    }

    @Override
    public void close() {
        delegate.close();
    }
}
