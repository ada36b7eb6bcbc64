package io.runflat.controller.admin;

import static io.runflat.control.protocol.ControllerError.INVALID_CONFIG;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.control.log.MetadataWriter;
import io.runflat.control.protocol.AlterTopicConfigsRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Change;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Operation;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.Outcome;
import io.runflat.controller.partition.PartitionChange;
import io.runflat.controller.partition.PartitionControl;
import io.runflat.controller.validation.ClusterCapacity;
import io.runflat.controller.validation.EpochChecks;
import io.runflat.controller.validation.RejectionException;
import io.runflat.controller.validation.TopicValidation;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicSetting;
import io.runflat.metadata.TopicState;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Changes the settings of existing topics. */
public final class TopicConfigControl {
    /** The longest string that the Kafka protocol can set or describe. */
    private static final int MAX_VALUE_LENGTH = Short.MAX_VALUE;

    private final MetadataWriter writer;
    private final PartitionControl partitions;
    private @Nullable BrokerDefaults appliedDefaults;

    public TopicConfigControl(MetadataWriter writer, PartitionControl partitions) {
        this.writer = writer;
        this.partitions = partitions;
    }

    /** Makes every topic follow the retention defaults of the registered brokers, if those have changed. */
    public void applyBrokerDefaults() {
        BrokerDefaults defaults = BrokerDefaults.collectDefaults(writer.getState());
        if (!defaults.equals(appliedDefaults)) {
            writeDefaults(defaults, UnaryOperator.identity());
        }
    }

    /**
     * Follows a change of the dynamic settings in the same entry, so that all replicas agree on each topic's retention.
     */
    void applyDynamicDefaults(BrokerDefaults previous) {
        BrokerDefaults defaults = BrokerDefaults.collectDefaults(writer.getState());
        if (!defaults.equals(previous)) {
            writeDefaults(defaults, config -> defaults.adoptDynamicSettings(config, previous));
        }
    }

    private void writeDefaults(BrokerDefaults defaults, UnaryOperator<TopicConfig> creationDefaultsUpdate) {
        appliedDefaults = defaults;
        for (TopicState topic : writer.getState().getTopics()) {
            TopicConfig config = defaults.raiseRetention(
                    creationDefaultsUpdate.apply(topic.getConfig()),
                    topic.getConfig().brokerDefaults());
            if (!config.equals(topic.getConfig())) {
                writeConfig(topic, config);
            }
        }
    }

    public Outcome.Response alterConfigs(AlterTopicConfigsRequest request, ClusterCapacity capacity) {
        BrokerDefaults defaults = BrokerDefaults.collectDefaults(writer.getState());
        Set<TopicId> changedIds = new HashSet<>();
        return RejectionException.collectOutcomes(request.topics(), alteration -> {
            TopicState topic = EpochChecks.requireTopic(writer.getState(), alteration.topicId());
            if (!changedIds.add(topic.getId())) {
                throw new RejectionException(
                        ControllerError.INVALID_REQUEST, "Topic " + topic.getName() + " is changed twice");
            }
            TopicConfig current = topic.getConfig();
            TopicConfig requested = computeConfig(current, alteration, defaults);
            TopicValidation.checkCompaction(topic.getName(), requested);
            TopicValidation.checkTiering(writer.getState(), topic.getName(), current, requested);
            TopicConfig config = defaults.raiseRetention(requested, current.brokerDefaults());
            if (config.retentionMs() != current.retentionMs() || config.retentionBytes() != current.retentionBytes()) {
                TopicValidation.checkNotInternal(topic, "change the retention of");
            }
            capacity.reserveMetadata(ClusterCapacity.estimateTopic(topic.getName(), config)
                    - ClusterCapacity.estimateTopic(topic.getName(), current));
            if (request.validateOnly()) {
                return;
            }
            writer.advanceVersion();
            if (!config.equals(current)) {
                writeConfig(topic, config);
            }
        });
    }

    private TopicConfig computeConfig(
            TopicConfig current, AlterTopicConfigsRequest.Topic alteration, BrokerDefaults defaults) {
        Map<String, String> creationDefaults = new TreeMap<>(current.getCreationDefaults());
        Map<String, String> overrides = new TreeMap<>(alteration.replaceAll() ? Map.of() : current.overrides());
        Set<String> changedNames = new HashSet<>();
        for (Change change : alteration.changes()) {
            String value = change.value();
            if (!changedNames.add(change.name())) {
                throw new RejectionException(ControllerError.INVALID_REQUEST, change.name() + " is changed twice");
            } else if (change.operation() == Operation.DELETE) {
                overrides.remove(change.name());
                restoreDefault(creationDefaults, change.name(), defaults);
            } else if (value == null) {
                throw new RejectionException(
                        INVALID_CONFIG, change.operation() + " of " + change.name() + " has no value");
            } else {
                overrides.put(
                        change.name(), change.operation() == Operation.SET ? value : editList(current, change, value));
            }
        }
        return TopicValidation.parseConfig(writer.getState(), overrides, creationDefaults);
    }

    /** DescribeConfigs shows an outdated creation default as a setting of the topic, so a deletion removes it too. */
    private static void restoreDefault(
            Map<String, String> creationDefaults, String settingName, BrokerDefaults defaults) {
        TopicSetting setting = TopicSetting.findByName(settingName);
        String value = setting == null ? null : defaults.findCommonValue(setting);
        if (setting != null && value != null && !value.equals(setting.getValueOrDefault(creationDefaults))) {
            creationDefaults.put(settingName, value);
        }
    }

    private static String editList(TopicConfig current, Change change, String value) {
        TopicSetting setting = TopicSetting.findByName(change.name());
        if (setting == null || setting.getType() != TopicSetting.Type.LIST) {
            throw new RejectionException(
                    INVALID_CONFIG,
                    "Cannot " + change.operation() + ": " + change.name() + " is not a supported list setting");
        }
        Set<String> elements = new LinkedHashSet<>(splitList(current.getValue(setting)));
        if (change.operation() == Operation.APPEND) {
            elements.addAll(splitList(value));
        } else {
            splitList(value).forEach(elements::remove);
        }
        String list = String.join(",", elements);
        if (change.operation() == Operation.APPEND && list.length() > MAX_VALUE_LENGTH) {
            throw new RejectionException(
                    INVALID_CONFIG,
                    "Cannot append: " + change.name() + " would have " + list.length() + " characters; the limit is "
                            + MAX_VALUE_LENGTH);
        }
        return list;
    }

    private static List<String> splitList(String value) {
        return Arrays.stream(value.split(",")).map(String::strip).toList();
    }

    /** Each partition derives its {@code minInsyncReplicas} from the new configuration. */
    private void writeConfig(TopicState topic, TopicConfig config) {
        writer.writeRecord(topic.createRecord(config));
        List<PartitionInfo> current = topic.getPartitions();
        for (int index = 0; index < current.size(); index++) {
            partitions.writeChange(new PartitionId(topic.getId(), index), new PartitionChange(current.get(index)));
        }
    }
}
