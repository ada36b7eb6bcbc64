package io.runflat.controller.admin;

import io.runflat.metadata.MetadataState;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicSetting;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The topic defaults of the registered brokers. A topic keeps the defaults of its creation, except that it retains its
 * records for at least as long as any of these brokers says.
 *
 * <p>A dynamic default replaces that of every broker. It is stored in each topic as the default of its creation, so its
 * removal shortens no retention.
 *
 * @param settingsOfBrokers the distinct values of {@code TopicDefaults.settings}, of the brokers that report them
 * @param isComplete false if a stored registration is from before release 0.3.0
 * @param dynamicSettings see {@code BrokerOverrides.getTopicDefaults}
 */
record BrokerDefaults(
        Set<Map<String, String>> settingsOfBrokers, boolean isComplete, Map<String, String> dynamicSettings) {
    private static final List<TopicSetting> RETENTION_SETTINGS = List.of(
            TopicSetting.RETENTION_MS,
            TopicSetting.RETENTION_BYTES,
            TopicSetting.DELETE_RETENTION_MS,
            TopicSetting.MIN_COMPACTION_LAG_MS);

    /** Unsigned, because -1 means no limit. */
    private static final Comparator<String> RETENTION_ORDER =
            Comparator.comparing(Long::valueOf, Long::compareUnsigned);

    static BrokerDefaults collectDefaults(MetadataState state) {
        List<@Nullable Map<String, String>> reported = new ArrayList<>();
        state.getBrokers()
                .forEach(broker ->
                        reported.add(state.getRegistration(broker.id()).topicDefaults()));
        return new BrokerDefaults(
                reported.stream()
                        .filter(Objects::nonNull)
                        .distinct()
                        .map(BrokerDefaults::selectValidSettings)
                        .collect(Collectors.toSet()),
                !reported.contains(null),
                state.getBrokerOverrides().getTopicDefaults());
    }

    /** A broker of a later release may have settings and values that this one does not know. */
    private static Map<String, String> selectValidSettings(Map<String, String> settings) {
        Map<String, String> valid = new TreeMap<>();
        settings.forEach((name, value) -> {
            try {
                valid.put(name, TopicSetting.getByName(name).normalizeValue(value));
            } catch (IllegalArgumentException _) {
                // The setting counts as absent.
            }
        });
        return valid;
    }

    /**
     * Returns {@code config} with its creation defaults, each raised to the longest retention of any broker. A broker
     * whose defaults are unknown may be the source of {@code defaultsInEffect}, so those are then kept.
     */
    TopicConfig raiseRetention(TopicConfig config, Map<String, String> defaultsInEffect) {
        Map<String, String> raised = new TreeMap<>(config.getCreationDefaults());
        List<Map<String, String>> sources = new ArrayList<>(settingsOfBrokers);
        if (!isComplete) {
            sources.add(defaultsInEffect);
        }
        for (TopicSetting setting : RETENTION_SETTINGS) {
            if (dynamicSettings.containsKey(setting.getName())) {
                continue;
            }
            for (Map<String, String> settings : sources) {
                String value = setting.getValueOrDefault(settings);
                if (RETENTION_ORDER.compare(value, setting.getValueOrDefault(raised)) > 0) {
                    raised.put(setting.getName(), value);
                }
            }
        }
        return config.replaceBrokerDefaults(raised);
    }

    /** Returns the creation defaults of a new topic, given those of the broker through which it is created. */
    Map<String, String> overrideSettings(Map<String, String> brokerSettings) {
        Map<String, String> settings = new TreeMap<>(brokerSettings);
        settings.putAll(dynamicSettings);
        return settings;
    }

    /**
     * Returns {@code config} with the dynamic defaults as its creation defaults. A retention above the {@code previous}
     * default is not lowered, because DescribeConfigs has shown it as a setting of the topic.
     */
    TopicConfig adoptDynamicSettings(TopicConfig config, BrokerDefaults previous) {
        Map<String, String> creationDefaults = new TreeMap<>(config.getCreationDefaults());
        dynamicSettings.forEach((name, value) -> {
            TopicSetting setting = TopicSetting.getByName(name);
            String current = setting.getValueOrDefault(config.brokerDefaults());
            boolean followsDefault =
                    previous.streamValues(setting).anyMatch(other -> RETENTION_ORDER.compare(current, other) <= 0);
            creationDefaults.put(name, followsDefault || RETENTION_ORDER.compare(value, current) > 0 ? value : current);
        });
        return TopicConfig.create(config.overrides(), creationDefaults);
    }

    private Stream<String> streamValues(TopicSetting setting) {
        String dynamicValue = dynamicSettings.get(setting.getName());
        return dynamicValue != null
                ? Stream.of(dynamicValue)
                : settingsOfBrokers.stream().map(setting::getValueOrDefault);
    }

    /** Returns the default of {@code setting}, or null unless the brokers agree on it. */
    @Nullable
    String findCommonValue(TopicSetting setting) {
        List<String> values = streamValues(setting).distinct().toList();
        return values.size() == 1 ? values.getFirst() : null;
    }
}
