package io.runflat.control.log;

import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/**
 * Which metadata versions may take effect. A version is <em>witnessed</em> once a quorum that restarts with one old
 * disk would notice its loss: one controller more than a majority stores it, or half of the brokers do. Such a quorum
 * knows only the brokers in its own log, so each version needs those that were registered before it. Immutable;
 * {@code spec/quorum.pml} has the model.
 *
 * <p>A broker stores a version once all of its healthy directories have synced it, or any directory if none is healthy.
 * Until a version is witnessed, no broker applies it, and admin requests and producer ID allocations get no response.
 * An old disk can lose such a version; a broker that has stored it is still rejected, until it is emptied or the loss
 * is accepted.
 *
 * @param version this version and all earlier ones are witnessed
 * @param formerBrokers the replaced sets of registered brokers that a later version still needs, oldest first
 */
record WitnessState(long version, List<BrokerSet> formerBrokers) {
    /** The brokers that were registered up to and including {@code lastVersion}. */
    record BrokerSet(long lastVersion, List<Integer> brokerIds) {}

    WitnessState raiseVersion(long newVersion) {
        return newVersion <= version
                ? this
                : new WitnessState(
                        newVersion,
                        formerBrokers.stream()
                                .filter(brokers -> brokers.lastVersion() >= newVersion)
                                .toList());
    }

    WitnessState addFormerBrokers(BrokerSet brokers) {
        return brokers.lastVersion() < version
                ? this
                : new WitnessState(
                        version,
                        Stream.concat(formerBrokers.stream(), Stream.of(brokers))
                                .toList());
    }

    /** Returns the sets that entries above {@code committedVersion} have replaced. */
    List<List<Integer>> listFormerBrokerIds(long committedVersion) {
        return formerBrokers.stream()
                .filter(brokers -> brokers.lastVersion() >= committedVersion)
                .map(BrokerSet::brokerIds)
                .toList();
    }

    /**
     * Returns the highest version that the brokers witness. It is at most one above the last version of
     * {@code currentBrokers}. An empty set witnesses nothing, because a log without brokers accepts any report.
     */
    long computeBrokerVersion(BrokerSet currentBrokers, IntToLongFunction getDurableVersion) {
        long witnessedVersion = version;
        for (BrokerSet brokers : addFormerBrokers(currentBrokers).formerBrokers()) {
            long[] versions = brokers.brokerIds().stream()
                    .mapToLong(getDurableVersion::applyAsLong)
                    .sorted()
                    .toArray();
            long medianVersion = versions.length == 0 ? 0 : versions[versions.length / 2];
            if (medianVersion <= brokers.lastVersion()) {
                return Math.max(witnessedVersion, medianVersion);
            }
            witnessedVersion = brokers.lastVersion() + 1;
        }
        return witnessedVersion;
    }
}
