package io.runflat.controller.partition;

import io.runflat.control.protocol.ReportPositionsRequest.Search;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.MetadataState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Tracks which brokers have reported all logs that they hold of the partitions in a log search. A broker whose
 * registration was lost is pending too, if the operator has listed it. As a check of that list, so is one that a
 * registered broker knows or that this controller has rejected.
 */
final class LogSearchProgress {
    private record Progress(long brokerEpoch, int shardCount, Map<Integer, Search> searchesByShard) {}

    private final MetadataState state;
    private final Map<Integer, Progress> progressByBroker = new HashMap<>();

    /** The unregistered brokers that were rejected because they have applied entries that the metadata lacks. */
    private final Set<Integer> rejectedIds = new HashSet<>();

    /** The metadata version that all shards of each broker have searched, or 0. */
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
        progress.searchesByShard()
                .merge(
                        search.shardIndex(),
                        search,
                        (previous, _) -> previous.metadataVersion() > search.metadataVersion() ? previous : search);
    }

    void addRejectedBroker(int brokerId) {
        rejectedIds.add(brokerId);
    }

    /** A rejected broker that has registered since then is no longer awaited once it is unregistered. */
    void removeRegisteredBrokers() {
        rejectedIds.removeIf(brokerId -> state.findBroker(brokerId) != null);
    }

    /** Call before the other queries, after the brokers or their reports may have changed. */
    void updateVersions() {
        versionsByBroker.clear();
        state.getBrokers().forEach(broker -> versionsByBroker.put(broker.id(), getSearchedVersion(broker)));
        progressByBroker.keySet().retainAll(versionsByBroker.keySet());
        Stream.of(state.getExpectedBrokerIds().stream(), rejectedIds.stream(), streamKnownBrokerIds())
                .flatMap(brokerIds -> brokerIds)
                .forEach(brokerId -> versionsByBroker.putIfAbsent(brokerId, 0L));
        lowestVersion = versionsByBroker.values().stream().min(Long::compare).orElse(0L);
    }

    private Stream<Integer> streamKnownBrokerIds() {
        return progressByBroker.values().stream()
                .flatMap(progress -> progress.searchesByShard().values().stream())
                .flatMap(search -> search.knownBrokerIds().stream());
    }

    /**
     * Like its responses, a broker's search counts only while that incarnation is able to lead. It does not cover a
     * failed directory, which may hold any log.
     */
    private long getSearchedVersion(BrokerInfo broker) {
        Progress progress = progressByBroker.get(broker.id());
        return progress == null
                        || progress.brokerEpoch() != broker.epoch()
                        || broker.fenced()
                        || broker.shuttingDown()
                        || broker.hasFailedDirectory()
                        || progress.searchesByShard().size() < progress.shardCount()
                ? 0
                : progress.searchesByShard().values().stream()
                        .map(Search::metadataVersion)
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
