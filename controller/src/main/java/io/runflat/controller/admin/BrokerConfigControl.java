package io.runflat.controller.admin;

import static io.runflat.control.protocol.ControllerError.INVALID_CONFIG;
import static io.runflat.metadata.BrokerOverrides.CLUSTER_DEFAULT;

import io.runflat.control.log.MetadataWriter;
import io.runflat.control.protocol.AlterBrokerConfigsRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Change;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Operation;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.Outcome;
import io.runflat.controller.validation.RejectionException;
import io.runflat.metadata.BrokerSetting;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataState;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes the dynamic settings of brokers. */
public final class BrokerConfigControl {
    private static final Logger LOG = LoggerFactory.getLogger(BrokerConfigControl.class);

    private final MetadataWriter writer;
    private final MetadataState state;
    private final TopicConfigControl topicConfigs;

    public BrokerConfigControl(MetadataWriter writer, TopicConfigControl topicConfigs) {
        this.topicConfigs = topicConfigs;
        this.writer = writer;
        this.state = writer.getState();
    }

    public Outcome.Response alterConfigs(AlterBrokerConfigsRequest request) {
        return RejectionException.collectOutcomes(request.brokers(), alteration -> {
            int brokerId = alteration.brokerId();
            Map<String, String> current = state.getBrokerOverrides().getValues(brokerId);
            SortedMap<String, String> values = new TreeMap<>(alteration.replaceAll() ? Map.of() : current);
            for (Change change : alteration.changes()) {
                // Any name may be deleted: kafka-reassign-partitions also deletes a rate that has no meaning here.
                if (change.operation() == Operation.DELETE) {
                    values.remove(change.name());
                } else {
                    values.put(change.name(), parseValue(brokerId, change));
                }
            }
            if (request.validateOnly()) {
                return;
            }
            writer.advanceVersion();
            if (!values.equals(current)) {
                LOG.info("The dynamic settings of broker {} are now {}", brokerId, values);
                BrokerDefaults previous = BrokerDefaults.collectDefaults(state);
                writer.writeRecord(
                        new MetadataRecord.BrokerConfig(brokerId, Collections.unmodifiableSortedMap(values)));
                topicConfigs.applyDynamicDefaults(previous);
            }
        });
    }

    private String parseValue(int brokerId, Change change) {
        if (brokerId != CLUSTER_DEFAULT && state.findBroker(brokerId) == null) {
            throw new RejectionException(
                    ControllerError.BROKER_ID_NOT_REGISTERED, "Broker " + brokerId + " is not registered");
        }
        String value = change.value();
        if (change.operation() != Operation.SET || value == null) {
            throw new RejectionException(INVALID_CONFIG, change.name() + " can only be set to a value or deleted");
        }
        try {
            BrokerSetting setting = BrokerSetting.getByName(change.name());
            if (setting.needsBrokerId() && brokerId == CLUSTER_DEFAULT) {
                throw new RejectionException(INVALID_CONFIG, change.name() + " needs a broker ID");
            }
            if (setting.isClusterWide() && brokerId != CLUSTER_DEFAULT) {
                throw new RejectionException(
                        INVALID_CONFIG, change.name() + " can only be set as the default of all brokers");
            }
            if (state.getClusterVersion() < setting.getMinClusterVersion()) {
                throw new RejectionException(
                        INVALID_CONFIG,
                        change.name() + " needs cluster version " + setting.getMinClusterVersion()
                                + ", but the version is " + state.getClusterVersion() + "; upgrade every node first");
            }
            return setting.normalizeValue(value);
        } catch (IllegalArgumentException e) {
            throw new RejectionException(INVALID_CONFIG, String.valueOf(e.getMessage()));
        }
    }
}
