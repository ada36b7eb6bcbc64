package io.runflat.controller.balance;

import static io.runflat.metadata.BrokerOverrides.CLUSTER_DEFAULT;

import io.runflat.control.log.MetadataWriter;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.BrokerSetting;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataState;
import java.util.Arrays;
import java.util.Collections;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The requested drains and rebalance. They are dynamic settings, so they outlive the command and the controller. Each
 * is deleted when it is complete, and their common options with the last one.
 *
 * <p>A request is {@code drain.enable} or {@code rebalance.enable}. The options are
 * {@code reassignment.throttled.rate}, {@code reassignment.max.moves.per.broker} and {@code reassignment.lost.brokers}.
 */
final class MoveRequests {
    private static final Logger LOG = LoggerFactory.getLogger(MoveRequests.class);

    private final MetadataWriter writer;
    private final MetadataState state;

    MoveRequests(MetadataWriter writer) {
        this.writer = writer;
        this.state = writer.getState();
    }

    static Set<Integer> listDrainedBrokers(BrokerOverrides overrides) {
        return overrides.valuesByBroker().keySet().stream()
                .filter(overrides::isDraining)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    static boolean hasRequest(BrokerOverrides overrides) {
        return overrides.isRebalancing() || !listDrainedBrokers(overrides).isEmpty();
    }

    /** Called after an admin request has replaced {@code previous}. */
    void handleSettingsChange(BrokerOverrides previous) {
        if (state.getBrokerOverrides().isRebalancing() && !previous.isRebalancing()) {
            Pins.releasePins(writer);
        }
        if (hasRequest(previous)) {
            deleteUnusedOptions();
        }
    }

    void completeDrains() {
        for (int brokerId : listDrainedBrokers(state.getBrokerOverrides())) {
            if (state.getPartitionIndex().getReplicaCount(brokerId) == 0) {
                LOG.info("Broker {} is drained", brokerId);
                deleteSettings(brokerId, BrokerSetting.DRAIN_ENABLE);
                deleteUnusedOptions();
            }
        }
    }

    /** Called when a rebalance has nothing to move. It still waits for the replicas of cordoned brokers. */
    void completeRebalance() {
        if (state.getBrokers().stream()
                .noneMatch(broker -> state.getBrokerOverrides().isCordoned(broker.id())
                        && state.getPartitionIndex().getReplicaCount(broker.id()) > 0)) {
            LOG.info("The rebalance is complete");
            deleteSettings(CLUSTER_DEFAULT, BrokerSetting.REBALANCE_ENABLE);
            deleteUnusedOptions();
        }
    }

    private void deleteUnusedOptions() {
        if (!hasRequest(state.getBrokerOverrides())) {
            deleteSettings(
                    CLUSTER_DEFAULT,
                    BrokerSetting.REASSIGNMENT_THROTTLED_RATE,
                    BrokerSetting.REASSIGNMENT_MAX_MOVES,
                    BrokerSetting.REASSIGNMENT_LOST_BROKERS);
        }
    }

    private void deleteSettings(int brokerId, BrokerSetting... settings) {
        SortedMap<String, String> values =
                new TreeMap<>(state.getBrokerOverrides().getValues(brokerId));
        if (values.keySet()
                .removeAll(Arrays.stream(settings).map(BrokerSetting::getName).toList())) {
            writer.writeRecord(new MetadataRecord.BrokerConfig(brokerId, Collections.unmodifiableSortedMap(values)));
        }
    }
}
