package io.runflat.controller.partition;

import io.runflat.controller.protocol.ReportPositionsRequest.Search;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.MetadataState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Tracks which brokers have reported all logs that they hold of the partitions in a log search. */
final class LogSearchProgress {
    private record Progress(long brokerEpoch, int shardCount, Map<Integer, Long> versionsByShard) {}

    private final MetadataState state;
    private final Map<Integer, Progress> progressByBroker = new HashMap<>();

    /** The metadata version that all shards of each registered broker have searched, or 0. */
    private final Map<Integer, Long> versionsByBroker = new TreeMap<>();

    private long lowestVersion;

    LogSearchProgress(MetadataState state) {
        this.state = state;
    }

    void addReport(int brokerId, long brokerEpoch, Search search) {
        Progress progress = progressByBroker.get(brokerId);
        if (progress == null || progress.brokerEpoch() != brokerEpoch) {
            progress = new Progress(brokerEpoch, search.shardCount(), new HashMap<>());
            progressByBroker.put(brokerId, progress);
        }
        progress.versionsByShard().merge(search.shardIndex(), search.metadataVersion(), Math::max);
    }

    /** Call before the other queries, after the brokers or their reports may have changed. */
    void updateVersions() {
        versionsByBroker.clear();
        state.getBrokers().forEach(broker -> versionsByBroker.put(broker.id(), getSearchedVersion(broker)));
        lowestVersion = versionsByBroker.values().stream().min(Long::compare).orElse(0L);
    }

    /** Like its answers, a broker's search counts only while that incarnation is able to lead. */
    private long getSearchedVersion(BrokerInfo broker) {
        Progress progress = progressByBroker.get(broker.id());
        return progress == null
                        || progress.brokerEpoch() != broker.epoch()
                        || broker.fenced()
                        || broker.shuttingDown()
                        || progress.versionsByShard().size() < progress.shardCount()
                ? 0
                : progress.versionsByShard().values().stream()
                        .min(Long::compare)
                        .orElse(0L);
    }

    boolean isComplete(long metadataVersion) {
        return lowestVersion >= metadataVersion;
    }

    List<Integer> findPendingBrokers(long metadataVersion) {
        return versionsByBroker.entrySet().stream()
                .filter(entry -> entry.getValue() < metadataVersion)
                .map(Map.Entry::getKey)
                .toList();
    }
}
